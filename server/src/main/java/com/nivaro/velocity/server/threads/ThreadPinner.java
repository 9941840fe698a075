package com.nivaro.velocity.server.threads;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each shard a CPU of its own, and lets the threads that requests wait for preempt background work on the other
 * CPUs. It finds threads by name, because the JVM and the thread pools start theirs on demand. Linux only; not thread-safe.
 */
public final class ThreadPinner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPinner.class);

    /** Checkpoints, merges and the collector need two CPUs at high rates, so the log writer gets only a third one. */
    private static final int BACKGROUND_CPU_COUNT = 2;

    private static final int MASK_WORD_COUNT = 16;
    private static final int CALLING_THREAD = 0;
    private static final Pattern SHARD_NAME = Pattern.compile("shard-(\\d+)-.*");

    /** The C library has no wrapper for {@code sched_setattr} before glibc 2.41. */
    private static final long SCHED_SETATTR = "amd64".equals(System.getProperty("os.arch")) ? 314 : 274;

    private static final int SCHED_ATTR_BYTES = 48;
    private static final int SCHED_RUNTIME_OFFSET = 24;
    private static final long WRITER_SLICE_NANOS = 100_000;
    private static final long LOOKUP_SLICE_NANOS = 300_000;
    private static final FunctionDescriptor AFFINITY_DESCRIPTOR =
            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS);

    private final MethodHandle systemCall = findFunction(
            "syscall",
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private final MethodHandle setAffinity = findFunction("sched_setaffinity", AFFINITY_DESCRIPTOR);
    private final int[] cpus;
    private final int shardCount;
    private Map<Integer, String> namesByThreadId = Map.of();

    /** Divides the calling thread's CPUs. Throws {@link IllegalArgumentException} if they are too few. */
    public ThreadPinner(int shardCount) {
        this.shardCount = shardCount;
        long[] mask = new long[MASK_WORD_COUNT];
        callWithMask(findFunction("sched_getaffinity", AFFINITY_DESCRIPTOR), CALLING_THREAD, mask);
        cpus = BitSet.valueOf(mask).stream().toArray();
        if (cpus.length <= shardCount) {
            throw new IllegalArgumentException("pin_threads with shard_count=%s needs %s CPUs, but the process has %s"
                    .formatted(shardCount, shardCount + 1, cpus.length));
        }
    }

    /** Pins the threads that have started or changed their name since the last call. */
    public void pinThreads() {
        Map<Integer, String> currentNames = new HashMap<>();
        for (File directory : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            int threadId = Integer.parseInt(directory.getName());
            try {
                String name =
                        Files.readString(directory.toPath().resolve("comm")).strip();
                currentNames.put(threadId, name);
                if (!name.equals(namesByThreadId.get(threadId))) {
                    callWithMask(setAffinity, threadId, selectCpus(name).toLongArray());
                    // Every shard waits for the VM thread during a safepoint.
                    if (name.equals("wal-writer") || name.equals("VM Thread")) {
                        setTimeSlice(threadId, WRITER_SLICE_NANOS);
                    } else if (name.startsWith("lookup")) {
                        setTimeSlice(threadId, LOOKUP_SLICE_NANOS);
                    }
                }
            } catch (IOException exception) {
                LOGGER.debug("thread {} has ended", threadId, exception);
            }
        }
        namesByThreadId = currentNames;
    }

    private BitSet selectCpus(String threadName) {
        BitSet selected = new BitSet();
        boolean hasWriterCpu = cpus.length > shardCount + BACKGROUND_CPU_COUNT;
        Matcher shard = SHARD_NAME.matcher(threadName);
        if (shard.matches()) {
            selected.set(cpus[Integer.parseInt(shard.group(1))]);
        } else if (hasWriterCpu && (threadName.startsWith("wal-writer") || threadName.startsWith("lookup"))) {
            selected.set(cpus[shardCount]);
        } else {
            for (int index = hasWriterCpu ? shardCount + 1 : shardCount; index < cpus.length; index++) {
                selected.set(cpus[index]);
            }
        }
        return selected;
    }

    /** From Linux 6.12 on, a thread that wakes up preempts one with a longer slice. Earlier versions ignore the value. */
    private void setTimeSlice(int threadId, long sliceNanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos);
            systemCall.invokeExact(SCHED_SETATTR, (long) threadId, attributes, 0L);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot set the time slice of thread " + threadId, failure);
        }
    }

    /** Passes {@code mask} in and out. A failure, as for a thread that has just ended, changes nothing. */
    private static void callWithMask(MethodHandle function, int threadId, long[] mask) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment segment = arena.allocateFrom(JAVA_LONG, mask);
            function.invokeExact(threadId, segment.byteSize(), segment);
            MemorySegment.ofArray(mask).copyFrom(segment);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot access the CPU affinity of thread " + threadId, failure);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup()
                        .find(name)
                        .orElseThrow(() -> new IllegalArgumentException("pin_threads needs Linux")),
                descriptor,
                options);
    }
}
