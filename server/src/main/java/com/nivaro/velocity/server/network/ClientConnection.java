package com.nivaro.velocity.server.network;

import com.nivaro.velocity.engine.ClientSession;
import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Limits;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection to a shard. A client that does not read its responses is paused, and then closed. */
final class ClientConnection extends FrameHandler implements ClientSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

    private static final WriteBufferWaterMark PAUSE_LIMITS = new WriteBufferWaterMark(256 << 10, 512 << 10);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Requests that were read before the pause are still answered, up to this size. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

    private final Shard shard;
    private final List<ClientConnection> dirtyConnections;
    private ByteWriter responses = new ByteWriter();
    private boolean dirty;
    private boolean overflowed;
    private boolean paused;
    private long pauseStartNanos;

    /** The connection adds itself to {@code dirtyConnections} when it has responses to flush. */
    ClientConnection(Channel channel, FrameBuffer frames, Shard shard, List<ClientConnection> dirtyConnections) {
        super(channel, frames, Limits.MAX_REQUEST_FRAME_BYTES);
        this.shard = shard;
        this.dirtyConnections = dirtyConnections;
        channel.config().setWriteBufferWaterMark(PAUSE_LIMITS);
    }

    @Override
    public ByteWriter getResponseBuffer() {
        if (!dirty) {
            dirty = true;
            dirtyConnections.add(this);
        } else if (responses.getSize() > MAX_QUEUED_BYTES) {
            overflowed = true;
            responses.clear();
        }
        return responses;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        paused = !channel.isWritable();
        pauseStartNanos = System.nanoTime();
        channel.config().setAutoRead(!paused && isReceiving());
    }

    @Override
    void receiveFrame(ByteReader frame) {
        shard.receiveRequest(this, frame);
    }

    void flushResponses() {
        dirty = false;
        if (channel.isActive() && !responses.isEmpty()) {
            if (overflowed || channel.bytesBeforeWritable() > MAX_QUEUED_BYTES) {
                closeSlowClient();
            } else {
                Sockets.sendBuffer(channel, responses);
            }
        }
        responses.clear();
        if (responses.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
            responses = new ByteWriter();
        }
    }

    boolean isPausedTooLong(long nowNanos) {
        return paused && nowNanos - pauseStartNanos > MAX_PAUSE_NANOS;
    }

    void closeSlowClient() {
        LOGGER.warn("closing the connection with {}, which does not read its responses", channel.remoteAddress());
        stopReceiving();
        channel.close();
    }
}
