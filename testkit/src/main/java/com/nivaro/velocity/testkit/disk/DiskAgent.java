package com.nivaro.velocity.testkit.disk;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays the return of each {@code write} and {@code force} that a node's storage calls on a {@link
 * FileChannel}. It is the only class of its jar, so that it also runs in the nodes of another build.
 */
public final class DiskAgent implements ClassFileTransformer {
    /** The words of a node's control file. Instants are those of {@link System#nanoTime}, which all processes share. */
    static final long END_NANOS_OFFSET = 0;

    static final long DELAY_NANOS_OFFSET = 8;
    static final long DELAYED_COUNT_OFFSET = 16;
    static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();

    private static final long CONTROL_BYTES = 24;
    private static final Set<String> DELAYED_METHODS = Set.of("write", "force");

    private static volatile MemorySegment control = MemorySegment.NULL;

    private DiskAgent() {}

    public static void premain(String controlFile, Instrumentation instrumentation) throws IOException {
        control = mapControlFile(Path.of(controlFile));
        instrumentation.addTransformer(new DiskAgent());
    }

    static MemorySegment mapControlFile(Path file) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_BYTES, Arena.ofAuto());
        }
    }

    /** Blocks for the delay, but not beyond the end of the fault. */
    public static void delayCall() {
        long nowNanos = System.nanoTime();
        long remainingNanos = (long) WORD.getVolatile(control, END_NANOS_OFFSET) - nowNanos;
        if (remainingNanos > 0) {
            long _ = (long) WORD.getAndAdd(control, DELAYED_COUNT_OFFSET, 1L);
            long endNanos = nowNanos + Math.min(remainingNanos, (long) WORD.getVolatile(control, DELAY_NANOS_OFFSET));
            while (System.nanoTime() < endNanos) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
        }
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String name,
            @Nullable Class<?> redefinedClass,
            @Nullable ProtectionDomain domain,
            byte[] bytes) {
        if (name == null
                || !(name.startsWith("com/nivaro/velocity/storage/")
                        || name.startsWith("com/nivaro/velocity/server/"))) {
            return null;
        }
        ClassModel model = ClassFile.of().parse(bytes);
        boolean writesFile = StreamSupport.stream(model.constantPool().spliterator(), false)
                .anyMatch(entry -> entry instanceof MemberRefEntry method && isDelayed(method));
        return writesFile
                ? ClassFile.of().transformClass(model, ClassTransform.transformingMethodBodies(DiskAgent::addDelay))
                : null;
    }

    private static void addDelay(CodeBuilder code, CodeElement element) {
        code.with(element);
        if (element instanceof InvokeInstruction call && isDelayed(call.method())) {
            code.invokestatic(ClassDesc.of(DiskAgent.class.getName()), "delayCall", ConstantDescs.MTD_void);
        }
    }

    private static boolean isDelayed(MemberRefEntry method) {
        return method.owner().asInternalName().equals("java/nio/channels/FileChannel")
                && DELAYED_METHODS.contains(method.name().stringValue());
    }
}
