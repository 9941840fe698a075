package com.nivaro.velocity.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * An {@code io_uring} that reads blocks into its own buffers, one batch at a time. It lives as long as the process. The
 * offsets are those of the structures in {@code linux/io_uring.h}. Not thread-safe.
 */
final class IoRing {
    static final int ENTRY_COUNT = 32;

    private static final long SYS_IO_URING_SETUP = 425;
    private static final long SYS_IO_URING_ENTER = 426;
    private static final int EINTR = 4;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final long ENTER_GETEVENTS = 1;
    private static final byte OP_READ = 22;
    private static final long COMPLETION_RING_OFFSET = 0x800_0000;
    private static final long SUBMISSIONS_OFFSET = 0x1000_0000;

    private static final int PARAMETERS_BYTES = 120;
    private static final int COMPLETION_COUNT_PARAMETER = 4;
    private static final int SUBMISSION_TAIL_PARAMETER = 44;
    private static final int SUBMISSION_ARRAY_PARAMETER = 64;
    private static final int COMPLETION_HEAD_PARAMETER = 80;
    private static final int COMPLETION_TAIL_PARAMETER = 84;
    private static final int COMPLETIONS_PARAMETER = 100;

    private static final long SUBMISSION_BYTES = 64;
    private static final int DESCRIPTOR_FIELD = 4;
    private static final int FILE_OFFSET_FIELD = 8;
    private static final int BUFFER_FIELD = 16;
    private static final int LENGTH_FIELD = 24;
    private static final int USER_DATA_FIELD = 32;
    private static final long COMPLETION_BYTES = 16;
    private static final int RESULT_FIELD = 8;

    private static final MethodHandle SYSCALL = NativeFile.linkFunction(
            "syscall",
            FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1),
            Linker.Option.captureCallState("errno"));
    private static final MethodHandle MMAP = NativeFile.linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

    private final MemorySegment errno = Arena.global().allocate(Linker.Option.captureStateLayout());
    private final MemorySegment parameters = Arena.global().allocate(PARAMETERS_BYTES, Long.BYTES);
    private final MemorySegment blocks =
            Arena.global().allocate((long) ENTRY_COUNT * DirectFiles.BLOCK_BYTES, DirectFiles.BLOCK_BYTES);
    private final ByteBuffer blockBuffer = blocks.asByteBuffer();
    private final int[] results = new int[ENTRY_COUNT];
    private final int descriptor;
    private final MemorySegment submissionRing;
    private final MemorySegment completionRing;
    private final MemorySegment submissions;
    /** The number of reads so far, modulo 2^32. Between batches it is the head and the tail of both rings. */
    private int sequence;

    IoRing() throws IOException {
        descriptor = callSystem(SYS_IO_URING_SETUP, ENTRY_COUNT, parameters.address(), 0, 0);
        submissionRing = mapRegion(0, getParameter(SUBMISSION_ARRAY_PARAMETER) + (long) ENTRY_COUNT * Integer.BYTES);
        completionRing = mapRegion(
                COMPLETION_RING_OFFSET,
                getParameter(COMPLETIONS_PARAMETER) + getParameter(COMPLETION_COUNT_PARAMETER) * COMPLETION_BYTES);
        submissions = mapRegion(SUBMISSIONS_OFFSET, ENTRY_COUNT * SUBMISSION_BYTES);
    }

    /** Sets read number {@code index} of the next batch. */
    void setRead(int index, int fileDescriptor, long fileOffset) {
        long offset = index * SUBMISSION_BYTES;
        submissions.set(JAVA_BYTE, offset, OP_READ);
        submissions.set(JAVA_INT, offset + DESCRIPTOR_FIELD, fileDescriptor);
        submissions.set(JAVA_LONG, offset + FILE_OFFSET_FIELD, fileOffset);
        submissions.set(ADDRESS, offset + BUFFER_FIELD, blocks.asSlice((long) index * DirectFiles.BLOCK_BYTES));
        submissions.set(JAVA_INT, offset + LENGTH_FIELD, DirectFiles.BLOCK_BYTES);
        submissions.set(JAVA_LONG, offset + USER_DATA_FIELD, index);
        int ringIndex = (sequence + index) & (ENTRY_COUNT - 1);
        submissionRing.set(
                JAVA_INT, getParameter(SUBMISSION_ARRAY_PARAMETER) + (long) ringIndex * Integer.BYTES, index);
    }

    /** Submits the first {@code count} reads and waits for all. After a failure, the ring must not be used again. */
    void runReads(int count) throws IOException {
        VarHandle.releaseFence();
        submissionRing.set(JAVA_INT, getParameter(SUBMISSION_TAIL_PARAMETER), sequence + count);
        int unsubmittedCount = count;
        do {
            unsubmittedCount -= callSystem(SYS_IO_URING_ENTER, descriptor, unsubmittedCount, count, ENTER_GETEVENTS);
        } while (completionRing.get(JAVA_INT, getParameter(COMPLETION_TAIL_PARAMETER)) != sequence + count);
        VarHandle.acquireFence();
        for (int i = 0; i < count; i++, sequence++) {
            int ringIndex = sequence & (getParameter(COMPLETION_COUNT_PARAMETER) - 1);
            long offset = getParameter(COMPLETIONS_PARAMETER) + ringIndex * COMPLETION_BYTES;
            results[(int) completionRing.get(JAVA_LONG, offset)] = completionRing.get(JAVA_INT, offset + RESULT_FIELD);
        }
        VarHandle.releaseFence();
        completionRing.set(JAVA_INT, getParameter(COMPLETION_HEAD_PARAMETER), sequence);
    }

    /** Returns the bytes that a read of the last batch has returned, which are none if it failed. */
    ByteBuffer getBlock(int index) {
        int start = index * DirectFiles.BLOCK_BYTES;
        return blockBuffer.clear().position(start).limit(start + Math.max(0, results[index]));
    }

    private int getParameter(int offset) {
        return parameters.get(JAVA_INT, offset);
    }

    private MemorySegment mapRegion(long offset, long byteCount) throws IOException {
        long address;
        try {
            address = (long) MMAP.invokeExact(0L, byteCount, PROT_READ_WRITE, MAP_SHARED, descriptor, offset);
        } catch (Throwable cause) {
            throw new IOException("cannot call mmap", cause);
        }
        if (address == -1) {
            throw new IOException("cannot map an io_uring at offset=" + offset);
        }
        return MemorySegment.ofAddress(address).reinterpret(byteCount);
    }

    private int callSystem(long number, long first, long second, long third, long fourth) throws IOException {
        long result;
        try {
            do {
                result = (long) SYSCALL.invokeExact(errno, number, first, second, third, fourth, 0L, 0L);
            } while (result < 0 && errno.get(JAVA_INT, 0) == EINTR);
        } catch (Throwable cause) {
            throw new IOException("cannot make system call number=" + number, cause);
        }
        if (result < 0) {
            throw new IOException(
                    "system call number=%s failed with errno=%s".formatted(number, errno.get(JAVA_INT, 0)));
        }
        return (int) result;
    }
}
