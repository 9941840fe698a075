package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.InputDelayTracker;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.security.FrameAuthorizer;
import com.nivaro.velocity.server.threads.ProcessPauses;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection to a shard. It reads requests while its {@link TimeSlice} and its {@link ResponseBuffer} allow. */
final class ClientConnection extends FrameHandler implements ClientSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 10;

    /** Shorter pauses are the flow control of a client that reads its responses. */
    private static final long LONG_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Shard shard;
    private final ClientConnections clients;

    private final InputDelayTracker delayTracker;
    private final ConnectionClock clock;

    private FrameAuthorizer authorizer;
    private final Supplier<ByteWriter> responseBufferSupplier = this::beginResponse;
    private final Consumer<ByteWriter> clockWriter;
    private final RequestHeader header = new RequestHeader();
    private final TimeSlice timeSlice = new TimeSlice();
    private final ResponseBuffer responses;

    /** False while a request continues after a wait of its own, because its delay has been subtracted by then. */
    private boolean isReceivingFrame;

    private boolean isFlushRequested;
    private boolean hasRecentInput;
    private long reportedBytes;
    private long writabilityChangeNanos;

    private boolean isContinuationQueued;

    ClientConnection(
            Channel channel, FrameBuffer frames, Shard shard, ClientConnections clients, FrameAuthorizer authorizer) {
        super(channel, frames, Limits.MAX_REQUEST_FRAME_BYTES);
        this.shard = shard;
        this.clients = clients;

        this.authorizer = authorizer;
        responses = new ResponseBuffer(channel);
        delayTracker = new InputDelayTracker(
                this::getEarliestArrivalNanos,
                task -> clients.getInputScheduler().addContinuation(task, channel.eventLoop()));
        delayTracker.recordResumption();
        clock = new ConnectionClock(clients.getCallerClocks(), responseBufferSupplier);
        clockWriter = clock::writeFrameIfDue;
        // It precedes WELCOME, on which the client sends its waiting writes.
        clock.writeFrameIfDue(responses.beginResponse());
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
        if (!timeSlice.isExpired()) {
            delayTracker.recordInput();
        }
    }

    @Override
    public ByteWriter beginResponse() {
        if (!isFlushRequested) {
            isFlushRequested = true;
            clients.requestFlush(this);
        }
        return responses.beginResponse();
    }

    @Override
    public boolean isBacklogged() {
        return responses.isBacklogged();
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
        timeSlice.endInput();
        reportBufferBytes();
        clients.enforceBufferLimit();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        long nowNanos = MonotonicClock.nanoTime();
        if (responses.isPaused() && nowNanos - writabilityChangeNanos >= LONG_PAUSE_NANOS) {
            delayTracker.recordClosedWindow();
        }
        writabilityChangeNanos = nowNanos;
        responses.onWritabilityChanged();
        scheduleInput();
    }

    @Override
    protected boolean canReceiveFrame() {
        if (!timeSlice.isExpired() && !timeSlice.tryAddFrame()) {
            scheduleInput();
        }
        return !timeSlice.isExpired();
    }

    /** A client that does not read its responses gets no time slice until it does. */
    private void scheduleInput() {
        boolean isReading = !responses.isPaused() && !timeSlice.isExpired() && isReceiving();
        if (isReading) {
            delayTracker.recordResumption();
        } else {
            delayTracker.recordSuspension();
        }
        channel.config().setAutoRead(isReading);
        if (timeSlice.isExpired() && !responses.isPaused() && !isContinuationQueued) {
            isContinuationQueued = true;
            clients.getInputScheduler().addContinuation(this::continueInput, channel.eventLoop());
        }
    }

    private void continueInput() {
        isContinuationQueued = false;
        if (!responses.isPaused() && !isClosed()) {
            timeSlice.renew();
            receiveBufferedFrames();
            timeSlice.endInput();
            scheduleInput();
        }
    }

    @Override
    public void receiveFrame(ByteReader frame) {
        if (FrameType.CLOCK.isTypeOf(frame)) {
            FrameType.read(frame);
            delayTracker.setSendTime(clock.receiveFrame(frame));
            return;
        }
        isReceivingFrame = true;
        if (authorizer.authorizeRequest(header.read(frame), frame, responseBufferSupplier)) {
            ByteReader body = clock.restrictRequest(header, frame);
            if (body != null) {
                clients.getRouting().routeRequest(this, header, body);
            }
        }
        isReceivingFrame = false;
    }

    Shard getShard() {
        return shard;
    }

    void flushResponses() {
        isFlushRequested = false;
        if (!responses.flush(clockWriter)) {
            closeSlowClient();
        }
        reportBufferBytes();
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
        responses.shrinkIfEmpty();
        reportBufferBytes();
    }

    /** Updates this connection's share of the shard's total, which is 0 once it is closed. */
    void reportBufferBytes() {
        long bufferBytes = isClosed() ? 0 : frames.getCapacityBytes() + responses.getRetainedBytes();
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

    ResponseBuffer getResponses() {
        return responses;
    }

    void closeSlowClient() {
        LOGGER.warn("closing the connection with {}, which does not read its responses", channel.remoteAddress());
        closeConnection();
    }

    void closeConnection() {
        stopReceiving();
        channel.close();
        responses.discardResponses();
        reportBufferBytes();
    }
}
