package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.security.FrameAuthorizer;
import com.nivaro.velocity.server.threads.ProcessPauses;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection to a shard. A client that does not read its responses is paused, and then closed, and one
 * that sends many requests at once gets time slices. */
final class ClientConnection extends FrameHandler implements ClientSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

    private static final WriteBufferWaterMark PAUSE_LIMITS = new WriteBufferWaterMark(256 << 10, 512 << 10);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Requests that were read before the pause are still answered, up to this size. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;
    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 10;

    /** The clock is read once for this many frames. */
    private static final int FRAMES_PER_TIME_CHECK = 16;

    private static final long CLOCK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Shard shard;
    private final ClientConnections clients;

    private final ClientCapabilities capabilities;
    private final InputDelayTracker delayTracker;

    private FrameAuthorizer authorizer;
    private final Supplier<ByteWriter> responseBufferSupplier = this::beginResponse;
    private ByteWriter responses = new ByteWriter();
    private boolean dirty;
    private boolean overflowed;
    private boolean paused;
    private long pauseStartNanos;
    private boolean hasRecentInput;
    private long reportedBytes;
    private long nextClockNanos = MonotonicClock.nanoTime();
    private int sliceFrameCount;
    private long sliceStartNanos;

    /** Whether the connection has used up its time slice, and reads nothing until its next one. */
    private boolean isPreempted;

    private boolean isContinuationQueued;

    ClientConnection(
            Channel channel,
            FrameBuffer frames,
            Shard shard,
            ClientConnections clients,
            FrameAuthorizer authorizer,
            ClientCapabilities capabilities) {
        super(channel, frames, Limits.MAX_REQUEST_FRAME_BYTES);
        this.shard = shard;
        this.clients = clients;
        this.capabilities = capabilities;
        this.authorizer = authorizer;
        channel.config().setWriteBufferWaterMark(PAUSE_LIMITS);
        delayTracker = new InputDelayTracker(
                this::getEarliestArrivalNanos,
                task -> clients.getInputScheduler().addContinuation(task, channel.eventLoop()));
        delayTracker.recordResumption();
        // It precedes WELCOME, on which the client sends its waiting writes.
        writeClockIfDue();
    }

    private long getEarliestArrivalNanos() {
        long nowNanos = MonotonicClock.nanoTime();
        return nowNanos - shard.getMaxInputDelayNanos(nowNanos);
    }

    @Override
    public long getMaxDelayNanos(long nowNanos) {
        return delayTracker.getMaxDelayNanos(nowNanos);
    }

    /** As {@link ProcessPauses#shortenTimeout(Duration)}, and also counts the wait of the current request. */
    Duration shortenTimeout(Duration timeout) {
        return ProcessPauses.subtractDelay(timeout, getMaxDelayNanos(MonotonicClock.nanoTime()));
    }

    @Override
    protected void onInput() {
        if (!isPreempted) {
            delayTracker.recordInput();
        }
    }

    @Override
    public ByteWriter beginResponse() {
        if (!dirty) {
            dirty = true;
            clients.requestFlush(this);
        } else if (responses.getSize() > MAX_QUEUED_BYTES) {
            overflowed = true;
            responses.clear();
        }
        return responses;
    }

    @Override
    public boolean isClosed() {
        return !channel.isOpen();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        delayTracker.recordReadEnd(
                NettyTransport.isInputDrained(channel), !channel.config().isAutoRead());
        hasRecentInput = true;
        sliceFrameCount = 0;
        reportBufferBytes();
        clients.enforceBufferLimit();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        paused = !channel.isWritable();
        pauseStartNanos = MonotonicClock.nanoTime();
        scheduleInput();
    }

    @Override
    protected boolean canReceiveFrame() {
        if (isPreempted || ++sliceFrameCount % FRAMES_PER_TIME_CHECK != 0) {
            return !isPreempted;
        }
        long nowNanos = MonotonicClock.nanoTime();
        if (sliceFrameCount == FRAMES_PER_TIME_CHECK) {
            sliceStartNanos = nowNanos;
        } else if (nowNanos - sliceStartNanos > InputScheduler.TIME_SLICE_NANOS) {
            isPreempted = true;
            scheduleInput();
        }
        return !isPreempted;
    }

    /** A client that does not read its responses gets no time slice until it does. */
    private void scheduleInput() {
        boolean isReading = !paused && !isPreempted && isReceiving();
        if (isReading) {
            delayTracker.recordResumption();
        } else {
            delayTracker.recordSuspension();
        }
        channel.config().setAutoRead(isReading);
        if (isPreempted && !paused && !isContinuationQueued) {
            isContinuationQueued = true;
            clients.getInputScheduler().addContinuation(this::continueInput, channel.eventLoop());
        }
    }

    private void continueInput() {
        isContinuationQueued = false;
        if (!paused && !isClosed()) {
            isPreempted = false;
            sliceFrameCount = 0;
            receiveBufferedFrames();
            sliceFrameCount = 0;
            scheduleInput();
        }
    }

    @Override
    public void receiveFrame(ByteReader frame) {
        if (capabilities.acceptsClock() && FrameType.CLOCK.isTypeOf(frame)) {
            FrameType.read(frame);
            delayTracker.setSendTime(frame.readLong());
            return;
        }
        if (!authorizer.authorizeRequest(frame, responseBufferSupplier)) {
            return;
        }
        if (!capabilities.findsQuotedKeys()
                && clients.getSchema().mayHaveQuotedKeys()
                && FrameType.BIND.isTypeOf(frame)) {
            clients.getBindingChecks().receiveBinding(BindingChecks.Check.QUOTED_SPELLING, this, frame);
        } else {
            dispatchRequest(frame, false);
        }
    }

    /** Executes an authorized request. */
    void dispatchRequest(ByteReader frame, boolean hasCheckedOutcomes) {
        if (UnroutedRequest.isUnrouted(frame)) {
            clients.getUnroutedRequests().receiveRequest(this, frame);
        } else if (!hasCheckedOutcomes
                && FrameType.BIND.isTypeOf(frame)
                && clients.getBindingChecks().mayFollowLoss(frame, shard)) {
            clients.getBindingChecks().receiveBinding(BindingChecks.Check.KEPT_OUTCOME, this, frame);
        } else {
            shard.receiveRequest(this, frame);
        }
    }

    void flushResponses() {
        dirty = false;
        if (channel.isActive() && !responses.isEmpty()) {
            if (overflowed || channel.bytesBeforeWritable() > MAX_QUEUED_BYTES) {
                closeSlowClient();
            } else {
                writeClockIfDue();
                Sockets.sendBuffer(channel, responses);
            }
        }
        responses.clear();
        if (responses.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
            responses = new ByteWriter();
        }
        reportBufferBytes();
    }

    private void writeClockIfDue() {
        long nowNanos = MonotonicClock.nanoTime();
        if (capabilities.acceptsClock() && nowNanos - nextClockNanos >= 0) {
            nextClockNanos = nowNanos + CLOCK_INTERVAL_NANOS;
            ClockFrames.writeFrame(responses, nowNanos);
        }
    }

    long getReportedBytes() {
        return reportedBytes;
    }

    /** Shrinks the buffers unless there was input since the previous call. */
    void shrinkBuffersIfIdle() {
        if (!hasRecentInput && reportedBytes > MAX_IDLE_BUFFER_BYTES) {
            shrinkBuffers();
        }
        hasRecentInput = false;
    }

    void shrinkBuffers() {
        frames.shrinkBuffer();
        if (responses.isEmpty()) {
            responses = new ByteWriter();
        }
        reportBufferBytes();
    }

    /** Updates this connection's share of the shard's total, which is 0 once it is closed. */
    void reportBufferBytes() {
        long unsentBytes = channel.isWritable()
                ? PAUSE_LIMITS.high() + 1 - channel.bytesBeforeUnwritable()
                : PAUSE_LIMITS.low() + channel.bytesBeforeWritable();
        long bufferBytes = isClosed() ? 0 : frames.getCapacityBytes() + responses.getArray().length + unsentBytes;
        clients.addBufferBytes(bufferBytes - reportedBytes);
        reportedBytes = bufferBytes;
    }

    boolean hasOutdatedCredential() {
        return !authorizer.isCurrent();
    }

    Caller getCaller() {
        return authorizer.getCaller();
    }

    void setAuthorizer(FrameAuthorizer newAuthorizer) {
        authorizer = newAuthorizer;
    }

    boolean isPausedTooLong(long nowNanos) {
        return paused && nowNanos - pauseStartNanos > MAX_PAUSE_NANOS;
    }

    void closeSlowClient() {
        LOGGER.warn("closing the connection with {}, which does not read its responses", channel.remoteAddress());
        closeConnection();
    }

    void closeConnection() {
        stopReceiving();
        channel.close();
        responses = new ByteWriter();
        reportBufferBytes();
    }
}
