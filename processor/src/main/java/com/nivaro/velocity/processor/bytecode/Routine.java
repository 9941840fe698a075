package com.nivaro.velocity.processor.bytecode;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The body of a generated method. It can only call methods, keep their results and branch, so all arithmetic is written in
 * Java, and the JIT compiler specializes it for the constants. An argument is a {@link Local}, an {@code Integer}, a {@code Long}
 * or a {@code Boolean}.
 */
public final class Routine {
    /** A parameter or a result. */
    public record Local(TypeKind kind, int slot) {}

    /** An overloaded name selects any of its methods. */
    private static final ClassValue<Map<String, Method>> METHODS_BY_NAME = new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredMethods())
                    .filter(method -> !Modifier.isPrivate(method.getModifiers()))
                    .collect(Collectors.toUnmodifiableMap(Method::getName, method -> method, (first, _) -> first));
        }
    };

    private final CodeBuilder code;
    private final MethodTypeDesc signature;

    Routine(CodeBuilder code, MethodTypeDesc signature) {
        this.code = code;
        this.signature = signature;
    }

    static Method findMethod(Class<?> owner, String name) {
        return Objects.requireNonNull(METHODS_BY_NAME.get(owner).get(name), name);
    }

    static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }

    static MethodTypeDesc describeSignature(Class<?> resultType, Class<?>[] parameterTypes) {
        return MethodTypeDesc.of(
                describeClass(resultType),
                Arrays.stream(parameterTypes).map(Routine::describeClass).toList());
    }

    public Local getParameter(int index) {
        return new Local(TypeKind.from(signature.parameterType(index)), code.parameterSlot(index));
    }

    /** Calls a method of a class, whose name must not be overloaded. The receiver of an instance method is the first argument. */
    public Local call(Class<?> owner, String name, Object... arguments) {
        Method method = findMethod(owner, name);
        return invoke(
                Modifier.isStatic(method.getModifiers()) ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL,
                describeClass(owner),
                name,
                describeSignature(method.getReturnType(), method.getParameterTypes()),
                arguments);
    }

    public Local call(GeneratedClass.Part part, Object... arguments) {
        return invoke(Opcode.INVOKESTATIC, part.owner(), part.name(), part.signature(), arguments);
    }

    public void assign(Local target, Object value) {
        load(value);
        code.storeLocal(target.kind, target.slot);
    }

    /** The results of the calls in {@code body} are undefined after it. */
    public void runIf(Local condition, Runnable body) {
        skipIf(Opcode.IFEQ, condition, body);
    }

    /** Like {@link #runIf}. */
    public void runUnless(Local condition, Runnable body) {
        skipIf(Opcode.IFNE, condition, body);
    }

    /** Like {@link #runIf}. */
    public void runEither(Local condition, Runnable body, Runnable alternative) {
        Label end = code.newLabel();
        runIf(condition, () -> {
            body.run();
            code.goto_(end);
        });
        alternative.run();
        code.labelBinding(end);
    }

    public void returnValue(Object value) {
        load(value);
        code.return_(TypeKind.from(signature.returnType()));
    }

    public void returnVoid() {
        code.return_();
    }

    private void skipIf(Opcode branch, Local condition, Runnable body) {
        Label end = code.newLabel();
        load(condition);
        code.branch(branch, end);
        body.run();
        code.labelBinding(end);
    }

    private Local invoke(Opcode opcode, ClassDesc owner, String name, MethodTypeDesc callee, Object[] arguments) {
        Arrays.stream(arguments).forEach(this::load);
        code.invoke(opcode, owner, name, callee, /* isInterface= */ false);
        TypeKind kind = TypeKind.from(callee.returnType());
        if (kind == TypeKind.VOID) {
            return new Local(kind, -1);
        }
        var result = new Local(kind, code.allocateLocal(kind));
        code.storeLocal(kind, result.slot);
        return result;
    }

    private void load(Object value) {
        switch (value) {
            case Local local -> code.loadLocal(local.kind, local.slot);
            case Boolean flag -> code.loadConstant(flag ? 1 : 0);
            default -> code.loadConstant((ConstantDesc) value);
        }
    }
}
