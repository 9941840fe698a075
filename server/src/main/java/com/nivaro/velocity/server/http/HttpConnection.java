package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.network.InputDelayTracker;
import com.nivaro.velocity.server.threads.ProcessPauses;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.transport.NettyTransport;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time and in order. It stops reading while a pipelined request waits
 * or a response is unsent, so a connection holds one body or response and one socket read.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    static final int MAX_BODY_BYTES = 16 * 1024 * 1024;

    /** A body or response up to this size is covered by the connection limit, and not counted in the shared budget. */
    static final int UNCOUNTED_BYTES = 16 * 1024;

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

    /** User events that ask a connection to close. Neither interrupts a request that is executing. */
    enum Signal {
        /** Closes at once, unless a request is executing. */
        EVICT,
        /** Closes after the response to any request that has begun to arrive. */
        DRAIN
    }

    private record WaitingMessage(Object message, long arrivalNanos) {}

    private final ApiHandler api;
    private final BufferBudget budget;
    private final boolean requiresTls;
    private final InputDelayTracker delayTracker;
    private final ReceiveQueueTracker queueTracker;
    private final SenderBacklogTracker backlogTracker;

    /** Decoded messages, and the end of the input, that wait for the current response. */
    private final Queue<WaitingMessage> waitingMessages = new ArrayDeque<>();

    /** The request whose body is arriving; null while a refused body is being discarded. */
    private @Nullable HttpRequest request;

    private ByteWriter body = new ByteWriter(0);
    private long countedBytes;

    /** The longest wait of any part of the request. The time that the caller takes to send them does not count. */
    private long requestDelayNanos;

    /** The earliest instant at which the head of the current request can have arrived. */
    private long headNanos;

    /** Closes the connection if a large body or response is still in transit; null while there is none. */
    private @Nullable Future<?> transferTimer;

    private volatile boolean executing;

    /** When the connection was accepted, or its last response was produced. */
    private volatile long idleSinceNanos = MonotonicClock.nanoTime();

    private boolean responding;
    private boolean receivingBody;
    private boolean keepAlive = true;

    HttpConnection(
            ApiHandler api,
            BufferBudget budget,
            boolean requiresTls,
            EventLoop loop,
            PollClock pollClock,
            ReceiveQueueTracker queueTracker) {
        this.queueTracker = queueTracker;
        backlogTracker = new SenderBacklogTracker(pollClock, queueTracker);
        this.api = api;
        this.budget = budget;
        this.requiresTls = requiresTls;
        delayTracker = new InputDelayTracker(pollClock::getEarliestArrivalNanos, task -> {
            if (!loop.isShutdown()) {
                loop.schedule(task, 0, TimeUnit.NANOSECONDS);
            }
        });
        delayTracker.recordResumption();
    }

    /** Returns 0 or less if {@code channel} executes a request or is not initialized yet. Thread-safe. */
    static long getIdleNanos(Channel channel, long nowNanos) {
        HttpConnection connection = channel.pipeline().get(HttpConnection.class);
        return connection == null || connection.executing ? 0 : nowNanos - connection.idleSinceNanos;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        long ageMillis = NettyTransport.getConnectionAgeMillis(context.channel());
        delayTracker.recordConnectTime(MonotonicClock.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        delayTracker.recordInput();
        long nowNanos = MonotonicClock.nanoTime();
        long delayNanos = queueTracker.limitDelayNanos(delayTracker.getMaxDelayNanos(nowNanos), nowNanos);
        long arrivalNanos = nowNanos - backlogTracker.extendDelayNanos(context.channel(), delayNanos, nowNanos);
        if (responding || !waitingMessages.isEmpty()) {
            waitingMessages.add(new WaitingMessage(message, arrivalNanos));
            context.channel().config().setAutoRead(false);
        } else {
            receiveMessage(context, message, arrivalNanos);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        Channel channel = context.channel();
        delayTracker.recordReadEnd(
                NettyTransport.isInputDrained(channel), !channel.config().isAutoRead());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            channelRead(context, event);
        } else if ((event instanceof IdleStateEvent || event == Signal.EVICT) && !executing) {
            context.close();
        } else if (event == Signal.DRAIN) {
            keepAlive = false;
            if (!responding) {
                closeIfFinished(context);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        waitingMessages.forEach(waiting -> ReferenceCountUtil.release(waiting.message()));
        waitingMessages.clear();
        if (!responding) {
            releaseBufferedBytes();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && TlsHandlers.describeTlsFailure(cause) == null) {
            LOGGER.warn("closing an HTTP connection after {}", cause.getClass().getName());
        }
        context.close();
    }

    private void receiveMessage(ChannelHandlerContext context, Object message, long arrivalNanos) {
        requestDelayNanos = Math.max(
                message instanceof HttpRequest ? 0 : requestDelayNanos, MonotonicClock.nanoTime() - arrivalNanos);
        try {
            if (!(message instanceof HttpObject part) || !context.channel().isActive()) {
                context.close();
            } else if (part.decoderResult().isFailure()) {
                refuseMalformedRequest(context, part);
            } else if (part instanceof HttpRequest head) {
                receiveHead(context, head);
            } else {
                receiveContent(context, (HttpContent) part);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void refuseMalformedRequest(ChannelHandlerContext context, HttpObject part) {
        HttpRequest head = part instanceof HttpRequest failedHead ? failedHead : request;
        keepAlive = false;
        receivingBody = false;
        if (head == null) {
            context.close();
            return;
        }
        Throwable cause = part.decoderResult().cause();
        if (cause instanceof VelocityException) {
            sendResponse(context, head, Problem.fromFailure(cause));
            return;
        }
        boolean tooLong = cause instanceof TooLongHttpLineException || cause instanceof TooLongHttpHeaderException;
        sendResponse(
                context,
                head,
                tooLong
                        ? Problem.of(ErrorCode.TOO_LARGE, String.valueOf(cause.getMessage()))
                        : Problem.of(ErrorCode.INVALID_INPUT, "the request is not valid HTTP/1.1"));
    }

    private void receiveHead(ChannelHandlerContext context, HttpRequest head) {
        RequestTarget.convertToOriginForm(head);
        request = head;
        headNanos = MonotonicClock.nanoTime() - requestDelayNanos;
        receivingBody = true;
        keepAlive = HttpUtil.isKeepAlive(head);
        if (requiresTls && !NodeTls.isEncrypted(context.channel())) {
            keepAlive = false;
            sendResponse(context, head, Problem.of(ErrorCode.INCOMPATIBLE, "the node requires TLS; use https://"));
            return;
        }
        long contentLength = HttpUtil.getContentLength(head, 0L);
        boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
        Problem refusal = contentLength > MAX_BODY_BYTES ? describeOversizedBody() : null;
        if (refusal == null && (contentLength > UNCOUNTED_BYTES || HttpUtil.isTransferEncodingChunked(head))) {
            // Only authenticated callers may use the budget.
            refusal = api.findCredentialProblem(head, context.channel().remoteAddress());
        }
        if (refusal != null) {
            // A caller that waits for 100 Continue may or may not send the body, so the connection cannot be reused.
            keepAlive &= !expectsContinue;
            sendResponse(context, head, refusal);
            return;
        }
        body = new ByteWriter((int) Math.min(contentLength, UNCOUNTED_BYTES));
        if (expectsContinue) {
            context.writeAndFlush(HttpResponses.encodeContinue(context.alloc()), context.voidPromise());
        }
    }

    private void receiveContent(ChannelHandlerContext context, HttpContent content) {
        HttpRequest head = request;
        receivingBody = !(content instanceof LastHttpContent);
        int length = content.content().readableBytes();
        if (head == null) {
            closeIfFinished(context);
        } else if (length > MAX_BODY_BYTES - body.getSize()) {
            sendResponse(context, head, describeOversizedBody());
        } else if (!countBufferedBytes(body.getSize() + length, budget.getLimitBytes())) {
            sendResponse(context, head, budget.describeExhaustion(ErrorCode.OVERLOADED));
        } else {
            int offset = body.reserveBytes(length);
            content.content().readBytes(body.getArray(), offset, length);
            if (!receivingBody) {
                executeRequest(context, head);
            } else {
                startTransferTimer(context);
            }
        }
    }

    private void executeRequest(ChannelHandlerContext context, HttpRequest head) {
        cancelTransferTimer();
        context.channel().attr(ProcessPauses.ARRIVAL_NANOS).set(MonotonicClock.nanoTime() - requestDelayNanos);
        executing = true;
        responding = true;
        // Rendering happens on this connection's thread, to keep it off the client's single I/O thread.
        ResultCharge charge = new ResultCharge(budget);
        api.handleRequest(head, headNanos, body, context.channel(), charge)
                .whenCompleteAsync(
                        (result, failure) -> {
                            charge.releaseBytes();
                            try {
                                sendResponse(context, head, failure == null ? result : Problem.fromFailure(failure));
                            } catch (RuntimeException | Error encodingFailure) {
                                // The future would discard the failure, and the caller would never get a response.
                                releaseBufferedBytes();
                                exceptionCaught(context, encodingFailure);
                            }
                        },
                        context.executor());
    }

    private void sendResponse(ChannelHandlerContext context, HttpRequest head, Object result) {
        request = null;
        body = new ByteWriter(0);
        idleSinceNanos = MonotonicClock.nanoTime();
        executing = false;
        responding = true;
        keepAlive &= !api.isStopping();
        api.countResponse(result);
        ByteBuf response;
        try {
            response = HttpResponses.encodeResponse(
                    context.alloc(),
                    head,
                    result,
                    keepAlive,
                    byteCount -> countBufferedBytes(byteCount, budget.getResponseLimitBytes()));
        } catch (BufferOverflowException _) {
            ErrorCode code = mayHaveEffect(head) ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.OVERLOADED;
            response = HttpResponses.encodeResponse(
                    context.alloc(), head, budget.describeExhaustion(code), keepAlive, _ -> true);
            releaseBufferedBytes();
        }
        cancelTransferTimer();
        startTransferTimer(context);
        context.writeAndFlush(response).addListener(written -> {
            responding = false;
            releaseBufferedBytes();
            closeIfFinished(context);
            if (!waitingMessages.isEmpty()) {
                context.executor().execute(() -> receiveWaitingMessages(context));
            }
        });
    }

    private void receiveWaitingMessages(ChannelHandlerContext context) {
        while (!responding && !waitingMessages.isEmpty()) {
            WaitingMessage waiting = waitingMessages.remove();
            receiveMessage(context, waiting.message(), waiting.arrivalNanos());
        }
        if (waitingMessages.isEmpty()) {
            delayTracker.recordResumption();
        }
        context.channel().config().setAutoRead(waitingMessages.isEmpty());
    }

    /** Closing before a refused body has arrived would reset the connection, and the caller could lose the response. */
    private void closeIfFinished(ChannelHandlerContext context) {
        if (!keepAlive && !receivingBody) {
            context.close();
        }
    }

    /** Sets this connection's share of the budget. Returns false if it has one and the total exceeds {@code limitBytes}. */
    private boolean countBufferedBytes(long bufferedBytes, long limitBytes) {
        long addedBytes = Math.max(0, bufferedBytes - UNCOUNTED_BYTES) - countedBytes;
        countedBytes += addedBytes;
        return addedBytes == 0 || budget.addBytes(addedBytes) <= limitBytes || countedBytes == 0;
    }

    private void startTransferTimer(ChannelHandlerContext context) {
        if (transferTimer == null && countedBytes > 0) {
            transferTimer = context.executor()
                    .schedule(() -> context.close(), budget.getTransferTimeout().toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void cancelTransferTimer() {
        if (transferTimer != null) {
            transferTimer.cancel(false);
            transferTimer = null;
        }
    }

    private void releaseBufferedBytes() {
        cancelTransferTimer();
        countBufferedBytes(0, Long.MAX_VALUE);
    }

    private static boolean mayHaveEffect(HttpRequest head) {
        try {
            Route route = Route.find(RequestTarget.parse(head.uri()).segments());
            return route != null && route.hasEffect() && route.allowsMethod(head.method());
        } catch (VelocityException _) {
            // A request with a malformed target is not executed.
            return false;
        }
    }

    private static Problem describeOversizedBody() {
        return Problem.of(ErrorCode.TOO_LARGE, "the body exceeds the limit of %s bytes".formatted(MAX_BODY_BYTES));
    }
}
