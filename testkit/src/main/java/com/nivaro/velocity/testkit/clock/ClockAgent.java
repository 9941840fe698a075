package com.nivaro.velocity.testkit.clock;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A Java agent that redirects the node's and Netty's calls of the two system clocks to clocks with errors. */
public final class ClockAgent implements ClassFileTransformer {
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final Map<String, String> REPLACEMENTS =
            Map.of("currentTimeMillis", "getWallMillis", "nanoTime", "getMonotonicNanos");

    /** A clock that showed {@code value} when the real one showed {@code realValue}. */
    private record Line(long realValue, long value, double rate) {
        long getValue(long currentRealValue) {
            return value + (long) ((double) (currentRealValue - realValue) * rate);
        }
    }

    private static volatile Line wall = new Line(0, 0, 1);
    private static volatile Line monotonic = new Line(0, 0, 1);
    private static List<String> appliedErrors = List.of();

    private ClockAgent() {}

    @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
    public static void premain(String errorFile, Instrumentation instrumentation) {
        applyErrors(Path.of(errorFile));
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
                .scheduleWithFixedDelay(
                        () -> applyErrors(Path.of(errorFile)), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        instrumentation.addTransformer(new ClockAgent());
    }

    public static long getWallMillis() {
        return wall.getValue(System.currentTimeMillis());
    }

    public static long getMonotonicNanos() {
        return monotonic.getValue(System.nanoTime());
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String name,
            @Nullable Class<?> redefinedClass,
            @Nullable ProtectionDomain domain,
            byte[] bytes) {
        if (name == null
                || !(name.startsWith("com/nivaro/") || name.startsWith("io/netty/"))
                || name.contains("/testkit/")) {
            return null;
        }
        ClassModel model = ClassFile.of().parse(bytes);
        boolean readsClock = StreamSupport.stream(model.constantPool().spliterator(), false)
                .anyMatch(entry -> entry instanceof MemberRefEntry method && findReplacement(method) != null);
        return readsClock
                ? ClassFile.of()
                        .transformClass(model, ClassTransform.transformingMethodBodies(ClockAgent::redirectCall))
                : null;
    }

    private static void redirectCall(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call && findReplacement(call.method()) != null) {
            code.invokestatic(
                    ClassDesc.of(ClockAgent.class.getName()), findReplacement(call.method()), call.typeSymbol());
        } else {
            code.with(element);
        }
    }

    private static @Nullable String findReplacement(MemberRefEntry method) {
        return method.owner().asInternalName().equals("java/lang/System")
                ? REPLACEMENTS.get(method.name().stringValue())
                : null;
    }

    private static void applyErrors(Path errorFile) {
        List<String> errors;
        try {
            errors = Files.readAllLines(errorFile);
        } catch (NoSuchFileException removed) {
            return;
        } catch (IOException exception) {
            throw new IllegalStateException("cannot read " + errorFile, exception);
        }
        if (!errors.equals(appliedErrors)) {
            appliedErrors = errors;
            ClockError wallError = ClockError.parseText(errors.get(0));
            ClockError monotonicError = ClockError.parseText(errors.get(1));
            long millis = System.currentTimeMillis();
            long nanos = System.nanoTime();
            wall = new Line(millis, millis + wallError.step().toMillis(), wallError.rate());
            monotonic = new Line(
                    nanos, monotonic.getValue(nanos) + monotonicError.step().toNanos(), monotonicError.rate());
        }
    }
}
