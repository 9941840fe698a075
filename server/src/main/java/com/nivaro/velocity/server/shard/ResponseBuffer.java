package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The responses of one client connection that have not been sent, and their limits. A client that does not read them is
 * paused. Confined to the connection's thread.
 */
final class ResponseBuffer {
    private static final WriteBufferWaterMark PAUSE_LIMITS = new WriteBufferWaterMark(256 << 10, 512 << 10);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Requests that were read before the pause are still answered, up to this size. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    /** Above this size of unsent responses, reads wait until the pause ends. */
    private static final int READ_BACKLOG_BYTES = 8 << 20;

    /** Above this size, a large response that cannot wait, as that of a logged write, is replaced by an error. */
    private static final int ANSWER_BACKLOG_BYTES = 20 << 20;

    private static final int MIN_REPLACED_RESPONSE_BYTES = 512;

    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

    private final Channel channel;
    private ByteWriter responses = new ByteWriter();
    private int lastResponseOffset;
    private boolean isBacklogged;
    private boolean isOverflowed;
    private boolean isPaused;
    private long pauseStartNanos;
    private long flushedBytes;
    private long lastSentBytes;

    ResponseBuffer(Channel channel) {
        this.channel = channel;
        channel.config().setWriteBufferWaterMark(PAUSE_LIMITS);
    }

    /** Returns the buffer to which the caller writes one whole frame. */
    ByteWriter beginResponse() {
        replaceExcessResponse();
        if (responses.getSize() > MAX_QUEUED_BYTES) {
            isOverflowed = true;
            responses.clear();
        }
        lastResponseOffset = responses.getSize();
        return responses;
    }

    /**
     * Sends any responses, followed by what {@code trailerWriter} adds. Returns false if it has dropped them instead,
     * because the client does not read.
     */
    boolean flush(Consumer<ByteWriter> trailerWriter) {
        replaceExcessResponse();
        lastResponseOffset = 0;
        boolean isDropped = false;
        if (channel.isActive() && !responses.isEmpty()) {
            isDropped = isOverflowed || channel.bytesBeforeWritable() > MAX_QUEUED_BYTES;
            if (!isDropped) {
                trailerWriter.accept(responses);
                flushedBytes += responses.getSize();
                Sockets.sendBuffer(channel, responses);
            }
        }
        responses.clear();
        if (responses.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
            responses = new ByteWriter();
        }
        return !isDropped;
    }

    boolean isBacklogged() {
        isBacklogged = isPaused
                ? isBacklogged || responses.getSize() + getUnsentBytes() > READ_BACKLOG_BYTES
                : responses.getSize() > READ_BACKLOG_BYTES;
        return isBacklogged;
    }

    void onWritabilityChanged() {
        isPaused = !channel.isWritable();
        pauseStartNanos = MonotonicClock.nanoTime();
    }

    boolean isPaused() {
        return isPaused;
    }

    boolean isPausedTooLong(long nowNanos) {
        return isPaused && nowNanos - pauseStartNanos > MAX_PAUSE_NANOS;
    }

    /** Restarts the time of a pause if the client has read responses since the previous call. */
    void recordSendProgress(long nowNanos) {
        long sentBytes = flushedBytes - getUnsentBytes() + NettyTransport.getPartlySentBytes(channel);
        if (sentBytes > lastSentBytes) {
            pauseStartNanos = nowNanos;
        }
        lastSentBytes = sentBytes;
    }

    /** Returns the memory of this buffer and of the channel's unsent output. */
    long getRetainedBytes() {
        return responses.getArray().length + getUnsentBytes();
    }

    void shrinkIfEmpty() {
        if (responses.isEmpty()) {
            discardResponses();
        }
    }

    void discardResponses() {
        responses = new ByteWriter();
        lastResponseOffset = 0;
    }

    /** The client repeats that one request. Closing the connection would lose every unsent answer, at each attempt. */
    private void replaceExcessResponse() {
        int byteCount = responses.getSize() - lastResponseOffset;
        if (byteCount < MIN_REPLACED_RESPONSE_BYTES || lastResponseOffset + getUnsentBytes() <= ANSWER_BACKLOG_BYTES) {
            return;
        }
        ByteReader frame =
                new ByteReader(responses.getArray(), lastResponseOffset, byteCount).readFrame(new ByteReader());
        if (FrameType.read(frame) == FrameType.RESPONSE) {
            long requestId = frame.readVarLong();
            responses.truncate(lastResponseOffset);
            Responses.writeError(
                    responses,
                    requestId,
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the answer was dropped, because the connection has too many unsent answers");
        }
    }

    private long getUnsentBytes() {
        return channel.isWritable()
                ? PAUSE_LIMITS.high() + 1 - channel.bytesBeforeUnwritable()
                : PAUSE_LIMITS.low() + channel.bytesBeforeWritable();
    }
}
