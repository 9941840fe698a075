package com.nivaro.velocity.server.network.link;

import com.nivaro.velocity.client.admin.SecurityProblems;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.server.network.peer.FailureDetector;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.transport.NettyTransport;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's outgoing connection to one other node. Confined to the shard's thread. */
final class PeerLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long REJECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** TCP repeats a lost SYN only after a second, so attempts overlap: the first to connect is used. */
    private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    /** Ends a connection before retransmission has backed off far, so a healed link is usable at once. */
    private static final int MIN_ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 1000;

    private static final WriteBufferWaterMark WRITABLE_LIMITS = new WriteBufferWaterMark(2 << 20, 4 << 20);
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private final int nodeId;
    private final int shardIndex;
    private final NetworkContext context;
    private final Runnable disconnectionListener;
    private final FailureDetector detector;
    private final Bootstrap bootstrap;
    private final ByteWriter buffer = new ByteWriter();
    private @Nullable Channel channel;
    private boolean accepted;
    private boolean closed;
    private String lastRejection = "";

    /** When to connect again, or to abandon a handshake. */
    private long deadlineNanos = MonotonicClock.nanoTime();

    PeerLink(int nodeId, int shardIndex, NetworkContext context, EventLoop loop, Runnable disconnectionListener) {
        this.nodeId = nodeId;
        this.shardIndex = shardIndex;
        this.context = context;
        this.disconnectionListener = disconnectionListener;
        detector = context.peerMonitor().getDetector(nodeId);
        bootstrap = new Bootstrap()
                .group(loop)
                .channel(NettyTransport.getChannelClass())
                .option(ChannelOption.ALLOCATOR, Sockets.ALLOCATOR)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITABLE_LIMITS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        // The handlers are added to the attempt that connects first.
                    }
                });
    }

    ByteWriter getBuffer() {
        return buffer;
    }

    boolean isWritable() {
        return accepted && channel != null && channel.isWritable() && buffer.getSize() < WRITABLE_LIMITS.high();
    }

    /** Sends or drops the buffer, reconnects if that is due, and returns the next deadline. */
    long flushLink(long nowNanos) {
        if (accepted && channel != null) {
            // The peer runs while this link is open, even if its own link cannot reach this node.
            detector.recordBytes();
            if (channel.bytesBeforeWritable() > MAX_QUEUED_BYTES) {
                channel.close();
            } else if (!buffer.isEmpty()) {
                Sockets.sendBuffer(channel, buffer);
            }
            buffer.clear();
            return Long.MAX_VALUE;
        }
        buffer.clear();
        if (nowNanos >= deadlineNanos) {
            deadlineNanos = nowNanos + ATTEMPT_INTERVAL_NANOS;
            if (channel == null) {
                startAttempt(nowNanos);
            } else {
                channel.close();
            }
        }
        return deadlineNanos;
    }

    /** Ends the link for good; {@link #flushLink} is not called again. */
    void closeLink() {
        closed = true;
        if (channel != null) {
            channel.close();
        }
    }

    private void startAttempt(long startNanos) {
        InetSocketAddress address = context.addresses().findAddress(nodeId);
        if (address != null) {
            ChannelFuture attempt = bootstrap.connect(address);
            attempt.addListener(result -> completeAttempt(attempt, startNanos));
        }
    }

    private void completeAttempt(ChannelFuture attempt, long startNanos) {
        long nowNanos = MonotonicClock.nanoTime();
        if (!attempt.isSuccess()) {
            // A quick failure is a refusal: the host is reachable, and its node may start at any moment.
            if (channel == null && nowNanos - startNanos < ATTEMPT_INTERVAL_NANOS) {
                deadlineNanos = Math.min(deadlineNanos, nowNanos + RETRY_DELAY_NANOS);
            }
        } else if (channel != null || closed) {
            attempt.channel().close();
        } else {
            startHandshake(attempt.channel());
        }
    }

    private void startHandshake(Channel connected) {
        try {
            Sockets.setAcknowledgementTimeout(connected, MIN_ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        } catch (ChannelException exception) {
            connected.close();
            return;
        }
        channel = connected;
        NodeTls tls = context.tls();
        if (tls == null) {
            sendHello(connected);
            return;
        }
        deadlineNanos = Long.MAX_VALUE;
        OutgoingHandshake.secureChannel(connected, tls, context.view().getKnownNode(nodeId))
                .addListener(handshake -> {
                    if (handshake.isSuccess()) {
                        sendHello(connected);
                    } else {
                        abandonHandshake(handshake.cause());
                    }
                });
    }

    private void abandonHandshake(Throwable cause) {
        String rejection = TlsHandlers.describeTlsFailure(cause);
        if (rejection != null) {
            reportTlsFailure(rejection);
        }
        channel = null;
        deadlineNanos = MonotonicClock.nanoTime() + (rejection == null ? RETRY_DELAY_NANOS : REJECTION_DELAY_NANOS);
    }

    private void reportTlsFailure(String description) {
        detector.recordBytes();
        context.peerMonitor().getRefusals().recordRefusal(SecurityProblems.UNTRUSTED_NODE_ID, nodeId);
        logRejection(description);
    }

    private void logRejection(String rejection) {
        if (shardIndex == 0 && !rejection.equals(lastRejection)) {
            LOGGER.error(
                    "cannot join node {} at {}: {}", nodeId, context.addresses().findAddress(nodeId), rejection);
        }
        lastRejection = rejection;
    }

    private void sendHello(Channel connected) {
        connected.pipeline().addLast(new AnswerHandler(connected));
        deadlineNanos = MonotonicClock.nanoTime() + HANDSHAKE_TIMEOUT_NANOS;
        Sockets.sendBuffer(
                connected, context.hello().createFrame(new Hello(Hello.Role.PEER, shardIndex), nodeId, hello -> {
                    context.peerMonitor().getProcesses().writeProcessIds(hello, nodeId);
                    context.hello().getUnlistedPeers().writeOwnAddress(hello);
                }));
    }

    /** Reads the answer to HELLO, the only frame that flows in this direction. */
    private final class AnswerHandler extends FrameHandler {
        private long retryDelayNanos = RETRY_DELAY_NANOS;

        AnswerHandler(Channel connection) {
            super(connection, new FrameBuffer(), NodeHello.MAX_FRAME_BYTES);
        }

        @Override
        public void receiveFrame(ByteReader frame) {
            NodeHello.requireAcceptance(frame);
            accepted = true;
            context.security().recordMembership(nodeId, true);
            lastRejection = "";
            if (shardIndex == 0) {
                LOGGER.info("node {} connected to node {}", context.config().nodeId(), nodeId);
            }
        }

        @Override
        public void onMalformedInput(MalformedDataException exception) {
            // A node that was stopped or cut off at its removal gets no further map.
            if (NodeHello.reportsRemoval(exception, context.config().nodeId())) {
                context.security().recordMembership(nodeId, false);
            }
            if (NodeHello.isRefusalByTarget(exception)) {
                detector.recordBytes();
            }
            if (NodeHello.reportsStart(exception)) {
                retryDelayNanos = ATTEMPT_INTERVAL_NANOS;
            } else {
                logRejection(String.valueOf(exception.getMessage()));
                retryDelayNanos = REJECTION_DELAY_NANOS;
            }
            channel.close();
        }

        /** In TLS 1.3 a client learns that its certificate was refused only after its own handshake. */
        @Override
        public void onTlsFailure(String description) {
            if (!accepted) {
                reportTlsFailure(description);
                retryDelayNanos = REJECTION_DELAY_NANOS;
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext handlerContext) {
            if (!channel.equals(PeerLink.this.channel)) {
                return;
            }
            PeerLink.this.channel = null;
            deadlineNanos = MonotonicClock.nanoTime() + retryDelayNanos;
            if (accepted) {
                accepted = false;
                FatalErrors.runOrHalt(disconnectionListener);
            }
        }
    }
}
