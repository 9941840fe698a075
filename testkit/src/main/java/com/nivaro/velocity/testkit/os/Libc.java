package com.nivaro.velocity.testkit.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The C library calls that Java lacks. Each returns -1 on failure and allocates nothing. Pointers are passed as
 * addresses, and the caller keeps their memory alive.
 */
public final class Libc {
    public static final int O_RDONLY = 0;
    public static final int O_RDWR = 2;
    public static final int O_NONBLOCK = 0x800;

    private static final int O_CLOEXEC = 0x80000;

    // On 64-bit Linux every integer and pointer argument is passed in a register, so one descriptor fits all of these
    // functions. Results are 32 bits wide, which also holds any byte count used here.
    private static final FunctionDescriptor DESCRIPTOR =
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle DOWNCALL = Linker.nativeLinker().downcallHandle(DESCRIPTOR);
    private static final MethodHandle VARIADIC_DOWNCALL =
            Linker.nativeLinker().downcallHandle(DESCRIPTOR, Linker.Option.firstVariadicArg(2));

    private static final MemorySegment OPEN = findFunction("open");
    private static final MemorySegment CLOSE = findFunction("close");
    private static final MemorySegment READ = findFunction("read");
    private static final MemorySegment WRITE = findFunction("write");
    private static final MemorySegment PPOLL = findFunction("ppoll");
    private static final MemorySegment IOCTL = findFunction("ioctl");
    private static final MemorySegment PRCTL = findFunction("prctl");
    private static final MemorySegment SETNS = findFunction("setns");
    private static final MemorySegment KILL = findFunction("kill");
    private static final MemorySegment SCHED_SETAFFINITY = findFunction("sched_setaffinity");

    private static final MemorySegment SYSCALL = findFunction("syscall");

    private Libc() {}

    public static int open(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            long pathAddress = arena.allocateFrom(path.toString()).address();
            return callFunction(VARIADIC_DOWNCALL, OPEN, pathAddress, flags | O_CLOEXEC, 0);
        }
    }

    public static int close(int descriptor) {
        return callFunction(DOWNCALL, CLOSE, descriptor, 0, 0);
    }

    public static int read(int descriptor, long address, int length) {
        return callFunction(DOWNCALL, READ, descriptor, address, length);
    }

    public static int write(int descriptor, long address, int length) {
        return callFunction(DOWNCALL, WRITE, descriptor, address, length);
    }

    public static int ppoll(long descriptorsAddress, int descriptorCount, long timeoutAddress) {
        return callFunction(DOWNCALL, PPOLL, descriptorsAddress, descriptorCount, timeoutAddress);
    }

    public static int ioctl(int descriptor, long request, long argumentAddress) {
        return callFunction(VARIADIC_DOWNCALL, IOCTL, descriptor, request, argumentAddress);
    }

    public static int prctl(int option, long value) {
        return callFunction(VARIADIC_DOWNCALL, PRCTL, option, value, 0);
    }

    public static int setns(int descriptor, int namespaceType) {
        return callFunction(DOWNCALL, SETNS, descriptor, namespaceType, 0);
    }

    public static int kill(long pid, int signal) {
        return callFunction(DOWNCALL, KILL, pid, signal, 0);
    }

    /** Pins the calling thread. */
    public static int setAffinity(MemorySegment cpuMask) {
        return callFunction(DOWNCALL, SCHED_SETAFFINITY, 0, cpuMask.byteSize(), cpuMask.address());
    }

    /** Sets the {@code sched_attr} of a thread; {@code threadId} is 0 for the calling one. */
    public static int setSchedulingAttributes(int threadId, MemorySegment attributes) {
        // The C library has no function for this system call before glibc 2.41.
        int number = System.getProperty("os.arch").equals("amd64") ? 314 : 274;
        return callFunction(VARIADIC_DOWNCALL, SYSCALL, number, threadId, attributes.address());
    }

    private static MemorySegment findFunction(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }

    private static int callFunction(
            MethodHandle downcall, MemorySegment function, long first, long second, long third) {
        try {
            return (int) downcall.invokeExact(function, first, second, third, 0L);
        } catch (Throwable failure) {
            throw new IllegalStateException("a call to the C library failed", failure);
        }
    }
}
