package com.nivaro.velocity.processor.bytecode;

import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.LinkedHashMap;
import java.util.function.BiConsumer;

/**
 * The stateless subclasses of one abstract class, each of which a plan determines. Equal plans share an instance, so all
 * replicas of a node run the same compiled code. Thread-safe.
 *
 * @param <P> an immutable value
 */
public final class GeneratedClasses<P, T> {
    /** A class that leaves the cache is unloaded after its last user. */
    private static final int MAX_CACHED_COUNT = 512;

    private final MethodHandles.Lookup lookup;
    private final Class<T> type;
    private final BiConsumer<P, GeneratedClass> generator;
    private final LinkedHashMap<P, T> instanceByPlan = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    /** The classes are in the package of {@code lookup} and {@code type}, and can call its package-private methods. */
    public GeneratedClasses(MethodHandles.Lookup lookup, Class<T> type, BiConsumer<P, GeneratedClass> generator) {
        this.lookup = lookup;
        this.type = type;
        this.generator = generator;
    }

    public synchronized T getInstance(P plan) {
        T instance = instanceByPlan.computeIfAbsent(plan, this::generateInstance);
        if (instanceByPlan.size() > MAX_CACHED_COUNT) {
            instanceByPlan.pollFirstEntry();
        }
        return instance;
    }

    private T generateInstance(P plan) {
        ClassDesc name = ClassDesc.of(type.getName() + "$Generated");
        byte[] bytes = ClassFile.of().build(name, builder -> {
            builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL).withSuperclass(Routine.describeClass(type));
            builder.withMethodBody(
                    ConstantDescs.INIT_NAME,
                    ConstantDescs.MTD_void,
                    ClassFile.ACC_PUBLIC,
                    code -> code.aload(0)
                            .invokespecial(Routine.describeClass(type), ConstantDescs.INIT_NAME, ConstantDescs.MTD_void)
                            .return_());
            generator.accept(plan, new GeneratedClass(name, type, builder));
        });
        try {
            return type.cast(lookup.defineHiddenClass(bytes, /* initialize= */ true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance());
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException("cannot generate a class for plan=" + plan, cause);
        }
    }
}
