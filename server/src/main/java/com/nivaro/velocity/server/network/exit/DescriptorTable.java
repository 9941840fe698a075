package com.nivaro.velocity.server.network.exit;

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
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The private descriptor table of one thread, with one socket. Linux only.
 *
 * <p>The JVM can load a JDK class on any thread at any time, as for a compilation, and reads it through its descriptor
 * of {@code lib/modules}. Without that descriptor the process ends with SIGSEGV and no message, so the table keeps it.
 * The thread must use no other file, and so load no class from a jar.
 */
final class DescriptorTable {
    /** The same on x86-64 and AArch64. */
    private static final long SYS_CLOSE_RANGE = 436;

    private static final long CLOSE_RANGE_UNSHARE = 2;
    private static final long MAX_DESCRIPTOR = 0xFFFF_FFFFL;
    private static final int STANDARD_STREAM_COUNT = 3;
    private static final int POLLRDHUP = 0x2000;
    private static final int NO_TIMEOUT = -1;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final MethodHandle SYSCALL = LINKER.downcallHandle(
            LINKER.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private static final MethodHandle POLL = LINKER.downcallHandle(
            LINKER.defaultLookup().findOrThrow("poll"), FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private static final int[] MODULE_DESCRIPTORS = findModuleDescriptors();

    /** False without /proc, before Linux 5.9, and under a seccomp filter that lacks close_range. */
    static final boolean IS_SUPPORTED =
            MODULE_DESCRIPTORS.length > 0 && closeRange(MAX_DESCRIPTOR, MAX_DESCRIPTOR, 0) == 0;

    /** In ascending order. */
    private final int[] keptDescriptors;

    private final MemorySegment pollRequest;

    DescriptorTable(int socketDescriptor) {
        keptDescriptors = IntStream.concat(
                        IntStream.range(0, STANDARD_STREAM_COUNT),
                        IntStream.concat(Arrays.stream(MODULE_DESCRIPTORS), IntStream.of(socketDescriptor)))
                .sorted()
                .toArray();
        // A struct pollfd: the descriptor, then two 16-bit masks in little-endian order.
        pollRequest = Arena.ofAuto().allocateFrom(JAVA_INT, socketDescriptor, POLLRDHUP);
        // Links the call while all files are open.
        pollSocket(0);
    }

    /** Makes this the table of the calling thread until that ends, and returns whether that succeeded. */
    boolean unshareTable() {
        int lastIndex = keptDescriptors.length - 1;
        boolean hasSucceeded = closeRange(keptDescriptors[lastIndex] + 1L, MAX_DESCRIPTOR, CLOSE_RANGE_UNSHARE) == 0;
        for (int index = lastIndex; hasSucceeded && index > 0; index--) {
            long first = keptDescriptors[index - 1] + 1L;
            long last = keptDescriptors[index] - 1L;
            hasSucceeded = first > last || closeRange(first, last, 0) == 0;
        }
        return hasSucceeded;
    }

    void waitForPeerClose() {
        // A signal handler interrupts the call.
        while (pollSocket(NO_TIMEOUT) < 0) {
            Thread.onSpinWait();
        }
    }

    private int pollSocket(int timeoutMillis) {
        try {
            return (int) POLL.invokeExact(pollRequest, 1L, timeoutMillis);
        } catch (Throwable failure) {
            throw new IllegalStateException("poll cannot be called", failure);
        }
    }

    private static long closeRange(long first, long last, long flags) {
        try {
            return (long) SYSCALL.invokeExact(SYS_CLOSE_RANGE, first, last, flags);
        } catch (Throwable failure) {
            throw new IllegalStateException("close_range cannot be called", failure);
        }
    }

    private static int[] findModuleDescriptors() {
        Path modulesFile = Path.of(System.getProperty("java.home"), "lib", "modules");
        return Arrays.stream(Objects.requireNonNullElse(new File("/proc/self/fd").listFiles(), new File[0]))
                .filter(link -> isSameFile(link.toPath(), modulesFile))
                .mapToInt(link -> Integer.parseInt(link.getName()))
                .toArray();
    }

    private static boolean isSameFile(Path link, Path file) {
        try {
            return Files.isSameFile(link, file);
        } catch (IOException descriptorIsClosed) {
            return false;
        }
    }
}
