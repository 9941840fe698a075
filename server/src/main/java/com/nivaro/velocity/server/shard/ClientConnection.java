package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.LossProgress;
import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.context.AcceptedLossTracker;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.InputDelayTracker;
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

    /** Above this size of unsent responses, reads wait until the pause ends. */
    private static final int READ_BACKLOG_BYTES = 8 << 20;

    /** Above this size, a large response that cannot wait, as that of a logged write, is replaced by an error. */
    private static final int ANSWER_BACKLOG_BYTES = 20 << 20;

    private static final int MIN_REPLACED_RESPONSE_BYTES = 512;

    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;
    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 10;

    /** The clock is read once for this many frames. */
    private static final int FRAMES_PER_TIME_CHECK = 16;

    private static final long CLOCK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Shard shard;
    private final ClientConnections clients;

    private final InputDelayTracker delayTracker;

    private FrameAuthorizer authorizer;
    private final Supplier<ByteWriter> responseBufferSupplier = this::beginResponse;
    private ByteWriter responses = new ByteWriter();
    private int lastResponseOffset;
    private boolean isBacklogged;
    private long flushedBytes;
    private long lastSentBytes;

    /** False while a request continues after a wait of its own, because its delay has been subtracted by then. */
    private boolean isReceivingFrame;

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
            Channel channel, FrameBuffer frames, Shard shard, ClientConnections clients, FrameAuthorizer authorizer) {
        super(channel, frames, Limits.MAX_REQUEST_FRAME_BYTES);
        this.shard = shard;
        this.clients = clients;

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
        return isReceivingFrame ? delayTracker.getMaxDelayNanos(nowNanos) : 0;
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
        replaceExcessResponse();
        if (!dirty) {
            dirty = true;
            clients.requestFlush(this);
        } else if (responses.getSize() > MAX_QUEUED_BYTES) {
            overflowed = true;
            responses.clear();
        }
        lastResponseOffset = responses.getSize();
        return responses;
    }

    @Override
    public boolean isBacklogged() {
        isBacklogged = paused
                ? isBacklogged || responses.getSize() + getUnsentBytes() > READ_BACKLOG_BYTES
                : responses.getSize() > READ_BACKLOG_BYTES;
        return isBacklogged;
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
        if (FrameType.CLOCK.isTypeOf(frame)) {
            FrameType.read(frame);
            delayTracker.setSendTime(frame.readLong());
            return;
        }
        isReceivingFrame = true;
        receiveRequest(frame);
        isReceivingFrame = false;
    }

    private void receiveRequest(ByteReader frame) {
        if (authorizer.authorizeRequest(frame, responseBufferSupplier)) {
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
        } else if (!hasCheckedOutcomes
                && FrameType.DECIDE.isTypeOf(frame)
                && (mayHaveLostBindings() || clients.getBindingChecks().mayFollowLoss(frame, shard))) {
            clients.getBindingChecks().receiveBinding(BindingChecks.Check.LOST_BINDING, this, frame);
        } else {
            shard.receiveRequest(this, frame);
        }
    }

    /** Executes the checked {@code BIND} in {@code frame}, whose key has an outcome at {@code keptPosition}. */
    void restoreBinding(ByteReader frame, Position keptPosition) {
        shard.receiveRequest(new KeptOutcomeSession(this, keptPosition), frame);
    }

    AcceptedLossTracker getLossTracker() {
        return shard.getLossTracker();
    }

    LossProgress getLossProgress(int partition) {
        return shard.getLossProgress(partition);
    }

    private boolean mayHaveLostBindings() {
        long nowNanos = MonotonicClock.nanoTime();
        return getLossTracker()
                .mayHaveLostBindings(Math.max(getMaxDelayNanos(nowNanos), shard.getMaxInputDelayNanos(nowNanos)));
    }

    void flushResponses() {
        dirty = false;
        replaceExcessResponse();
        lastResponseOffset = 0;
        if (channel.isActive() && !responses.isEmpty()) {
            if (overflowed || channel.bytesBeforeWritable() > MAX_QUEUED_BYTES) {
                closeSlowClient();
            } else {
                writeClockIfDue();
                flushedBytes += responses.getSize();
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
        if (nowNanos - nextClockNanos >= 0) {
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
        long bufferBytes = isClosed() ? 0 : frames.getCapacityBytes() + responses.getArray().length + getUnsentBytes();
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

    /** Restarts the time of a pause if the client has read responses since the previous call. */
    void recordSendProgress(long nowNanos) {
        long sentBytes = flushedBytes - getUnsentBytes() + NettyTransport.getPartlySentBytes(channel);
        if (sentBytes > lastSentBytes) {
            pauseStartNanos = nowNanos;
        }
        lastSentBytes = sentBytes;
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
