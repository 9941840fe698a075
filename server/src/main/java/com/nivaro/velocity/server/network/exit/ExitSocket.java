package com.nivaro.velocity.server.network.exit;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.network.IncomingConnection;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.threads.NodeThreads;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;

/**
 * Keeps a peer's connection in the private descriptor table of a sleeping thread. Linux closes the shared table of a
 * killed process only after it has freed the memory, about 100 ms later, but a private one as soon as its thread ends.
 * Measurements: {@code journal/design/failure-detection.md}.
 */
public final class ExitSocket {
    private static final ThreadFactory THREAD_FACTORY = NodeThreads.createFactory("exit-socket");
    private static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 5_000;

    /** The same on x86-64 and AArch64. */
    private static final long SYS_CLOSE_RANGE = 436;

    private static final long CLOSE_RANGE_UNSHARE = 2;
    private static final long MAX_DESCRIPTOR = 0xFFFF_FFFFL;

    /** The JVM's own messages still need the standard streams. */
    private static final long FIRST_CLOSED_DESCRIPTOR = 3;

    private static final int POLLRDHUP = 0x2000;

    private final int descriptor;
    private final Semaphore ownsDescriptor = new Semaphore(0);
    private final MemorySegment pollRequest;

    private ExitSocket(int descriptor) {
        this.descriptor = descriptor;
        // A struct pollfd: the descriptor, then two 16-bit masks in little-endian order.
        pollRequest = Arena.ofAuto().allocateFrom(JAVA_INT, descriptor, POLLRDHUP);
    }

    /** Takes over an authenticated connection until its peer closes it or this process ends. */
    public static void acceptConnection(IncomingConnection connection) {
        if (!(connection.getChannel() instanceof EpollSocketChannel channel) || !NativeCalls.HAS_CLOSE_RANGE) {
            connection.sendRefusal(new VelocityException(ErrorCode.INCOMPATIBLE, "close_range is not available"));
            return;
        }
        Sockets.setAcknowledgementTimeout(channel, ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        channel.writeAndFlush(
                        Unpooled.wrappedBuffer(NodeHello.createAcceptance().toByteArray()))
                .addListener(_ -> channel.deregister().addListener(_ -> {
                    if (channel.isActive()) {
                        new ExitSocket(channel.fd().intValue()).takeOver(channel);
                    }
                }));
    }

    private void takeOver(Channel channel) {
        THREAD_FACTORY.newThread(this::holdDescriptor).start();
        ownsDescriptor.acquireUninterruptibly();
        // An orderly close would also send the peer a TLS alert.
        while (channel.pipeline().first() != null) {
            channel.pipeline().removeFirst();
        }
        channel.unsafe().closeForcibly();
    }

    /** After the first call this thread can use no other file, and so load no class from a jar. */
    private void holdDescriptor() {
        try {
            long result;
            try {
                result = NativeCalls.closeRange(descriptor + 1L, MAX_DESCRIPTOR, CLOSE_RANGE_UNSHARE);
                if (result == 0 && descriptor > FIRST_CLOSED_DESCRIPTOR) {
                    result = NativeCalls.closeRange(FIRST_CLOSED_DESCRIPTOR, descriptor - 1L, 0L);
                }
            } finally {
                ownsDescriptor.release();
            }
            // A signal handler interrupts the call.
            while (result == 0 && (int) NativeCalls.POLL.invokeExact(pollRequest, 1L, -1) < 0) {
                Thread.onSpinWait();
            }
        } catch (Throwable ignored) {
            // Logging could load a class. The peer sees the connection end, and opens another.
        }
    }

    /** Is initialized only on Linux. */
    private static final class NativeCalls {
        static final Linker LINKER = Linker.nativeLinker();
        static final MethodHandle SYSCALL = LINKER.downcallHandle(
                LINKER.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        static final MethodHandle POLL = LINKER.downcallHandle(
                LINKER.defaultLookup().findOrThrow("poll"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

        /** False before Linux 5.9, and under a seccomp filter that lacks the call. No descriptor is that high. */
        static final boolean HAS_CLOSE_RANGE = closeRange(MAX_DESCRIPTOR, MAX_DESCRIPTOR, 0) == 0;

        static long closeRange(long first, long last, long flags) {
            try {
                return (long) SYSCALL.invokeExact(SYS_CLOSE_RANGE, first, last, flags);
            } catch (Throwable failure) {
                throw new IllegalStateException("close_range cannot be called", failure);
            }
        }
    }
}
