package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the wait of input in a socket that is never empty, from the length of its receive queue after each read. It
 * must be the first handler of its pipeline.
 */
final class ReceiveQueueTracker extends ChannelInboundHandlerAdapter {
    private static final long FIONREAD = 0x541B;
    private static final MethodHandle IOCTL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS),
                    Linker.Option.firstVariadicArg(2),
                    Linker.Option.critical(true));

    /** The bytes from {@code offset} on arrived after {@code nanos}. */
    private record Sample(long offset, long nanos) {}

    private final Queue<Sample> samples = new ArrayDeque<>();

    /** The latest sample that precedes all bytes of the current read. */
    private @Nullable Sample currentSample;

    private long readBytes;
    private long readStartOffset;
    private long lastSampleNanos;

    /** While the receive queue was full, further input can have waited this long in the sender's buffer. */
    private long maxReadIntervalNanos;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!samples.isEmpty()) {
            maxReadIntervalNanos = Math.max(maxReadIntervalNanos, MonotonicClock.nanoTime() - lastSampleNanos);
        }
        while (!samples.isEmpty() && samples.element().offset <= readBytes) {
            currentSample = samples.remove();
        }
        readStartOffset = readBytes;
        readBytes += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (NettyTransport.isInputDrained(context.channel())) {
            samples.clear();
            currentSample = null;
            maxReadIntervalNanos = 0;
        } else {
            addSample(context.channel());
        }
        context.fireChannelReadComplete();
    }

    /** Returns the lower of {@code delayNanos}, another bound for the input of the current read, and this one's. */
    long limitDelayNanos(long delayNanos, long nowNanos) {
        if (currentSample != null) {
            return Math.min(delayNanos, nowNanos - currentSample.nanos + maxReadIntervalNanos);
        }
        // The wait of the first input in the queue is an interval too.
        maxReadIntervalNanos = Math.max(maxReadIntervalNanos, delayNanos);
        return delayNanos;
    }

    /** Returns the offset in the connection's input of the first byte of the current read. */
    long getReadStartOffset() {
        return readStartOffset;
    }

    long getReadBytes() {
        return readBytes;
    }

    /** Returns the bytes that have been read or are known to be in the receive queue. */
    long countReceivedBytes(Channel channel) {
        return readBytes + readQueuedBytes(channel).orElse(0);
    }

    private void addSample(Channel channel) {
        lastSampleNanos = MonotonicClock.nanoTime();
        readQueuedBytes(channel)
                .ifPresent(queuedBytes -> samples.add(new Sample(readBytes + queuedBytes, lastSampleNanos)));
    }

    private static OptionalInt readQueuedBytes(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return OptionalInt.empty();
        }
        int[] queuedBytes = new int[1];
        try {
            return (int) IOCTL.invokeExact(socket.fd().intValue(), FIONREAD, MemorySegment.ofArray(queuedBytes)) == 0
                    ? OptionalInt.of(queuedBytes[0])
                    : OptionalInt.empty();
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call ioctl(FIONREAD)", failure);
        }
    }
}
