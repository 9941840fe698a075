package com.nivaro.velocity.server.threads;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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
 * Gives each shard a CPU of its own, the log writer and the lookups one together, and all other threads the rest. It
 * finds threads by name, because the JVM and RocksDB start theirs on demand. Linux only; not thread-safe.
 */
public final class ThreadPinner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPinner.class);

    /** One CPU for the log writer and the lookups, and at least one for background work. */
    private static final int MIN_OTHER_CPU_COUNT = 2;

    private static final int MASK_WORD_COUNT = 16;
    private static final int CALLING_THREAD = 0;
    private static final Pattern SHARD_NAME = Pattern.compile("shard-(\\d+)-.*");

    private final MethodHandle setAffinity = findFunction("sched_setaffinity");
    private final int[] cpus;
    private final int shardCount;
    private Map<Integer, String> namesByThreadId = Map.of();

    /** Divides the calling thread's CPUs. Throws {@link IllegalArgumentException} if they are too few. */
    public ThreadPinner(int shardCount) {
        this.shardCount = shardCount;
        long[] mask = new long[MASK_WORD_COUNT];
        callWithMask(findFunction("sched_getaffinity"), CALLING_THREAD, mask);
        cpus = BitSet.valueOf(mask).stream().toArray();
        if (cpus.length < shardCount + MIN_OTHER_CPU_COUNT) {
            throw new IllegalArgumentException("pin_threads with shard_count=%d needs %d CPUs, but the process has %d"
                    .formatted(shardCount, shardCount + MIN_OTHER_CPU_COUNT, cpus.length));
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
                }
            } catch (IOException exception) {
                LOGGER.debug("thread {} has ended", threadId, exception);
            }
        }
        namesByThreadId = currentNames;
    }

    private BitSet selectCpus(String threadName) {
        BitSet selected = new BitSet();
        Matcher shard = SHARD_NAME.matcher(threadName);
        if (shard.matches()) {
            selected.set(cpus[Integer.parseInt(shard.group(1))]);
        } else if (threadName.startsWith("wal-writer") || threadName.startsWith("lookup")) {
            selected.set(cpus[shardCount]);
        } else {
            for (int index = shardCount + 1; index < cpus.length; index++) {
                selected.set(cpus[index]);
            }
        }
        return selected;
    }

    /** Passes {@code mask} in and out. A failure, as for a thread that has just ended, changes nothing. */
    private static void callWithMask(MethodHandle function, int threadId, long[] mask) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment segment = arena.allocateFrom(ValueLayout.JAVA_LONG, mask);
            function.invokeExact(threadId, segment.byteSize(), segment);
            MemorySegment.ofArray(mask).copyFrom(segment);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot access the CPU affinity of thread " + threadId, failure);
        }
    }

    private static MethodHandle findFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup()
                        .find(name)
                        .orElseThrow(() -> new IllegalArgumentException("pin_threads needs Linux")),
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS));
    }
}
