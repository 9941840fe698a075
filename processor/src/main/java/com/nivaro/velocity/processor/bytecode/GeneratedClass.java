package com.nivaro.velocity.processor.bytecode;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.function.Consumer;

/** A class of {@link GeneratedClasses} while its methods are added. */
public final class GeneratedClass {
    /** A static method of the class, for {@link Routine#call(Part, Object...)}. */
    public record Part(ClassDesc owner, String name, MethodTypeDesc signature) {}

    private final ClassDesc name;
    private final Class<?> type;
    private final ClassBuilder builder;
    private int partCount;

    GeneratedClass(ClassDesc name, Class<?> type, ClassBuilder builder) {
        this.name = name;
        this.type = type;
        this.builder = builder;
    }

    /** Implements a method of the superclass. */
    public void implementMethod(String methodName, Consumer<Routine> body) {
        Method method = Routine.findMethod(type, methodName);
        MethodTypeDesc signature = Routine.describeSignature(method.getReturnType(), method.getParameterTypes());
        builder.withMethodBody(
                methodName, signature, ClassFile.ACC_PUBLIC, code -> body.accept(new Routine(code, signature)));
    }

    /**
     * Adds a static method. The options of a node keep the compiler from inlining it, so that each part has the whole budget
     * for inlining its own calls.
     */
    public Part addPart(Class<?> resultType, Class<?>[] parameterTypes, Consumer<Routine> body) {
        var part = new Part(name, "runPart" + partCount++, Routine.describeSignature(resultType, parameterTypes));
        builder.withMethodBody(
                part.name,
                part.signature,
                ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC,
                code -> body.accept(new Routine(code, part.signature)));
        return part;
    }
}
