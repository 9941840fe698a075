package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, completes their TLS handshake, reads their HELLO, and passes each to a router. */
public final class Acceptor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
    private static final long HELLO_TIMEOUT_SECONDS = 10;
    private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int BACKLOG = 4096;
    private static final int MIN_READ_BYTES = 2 << 10;
    private static final int MAX_READ_BYTES = 128 << 10;

    private final NetworkContext context;
    private final ConnectionRouter router;
    private final EventLoopGroup loop =
            NettyTransport.createEventLoopGroup(1, new DefaultThreadFactory("acceptor"), MonotonicClock::nanoTime);
    private final DescriptorBudget descriptors = DescriptorBudget.readBudget();
    private final AtomicInteger clientCount = new AtomicInteger();

    /** The connections that have not sent HELLO, oldest first. Confined to {@link #loop}. */
    private final SequencedSet<Channel> handshakingChannels = new LinkedHashSet<>();

    private long nextRefusalLogNanos = MonotonicClock.nanoTime();

    public Acceptor(NetworkContext context, ConnectionRouter router) {
        this.context = context;
        this.router = router;
    }

    public void startListening() throws IOException {
        InetSocketAddress address = context.config().listenAddress();
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(NettyTransport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childOption(ChannelOption.ALLOCATOR, Sockets.ALLOCATOR)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.config()
                                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(
                                        MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
                        if (context.tls() != null) {
                            channel.pipeline().addLast(context.tls().createBinaryHandler());
                        }
                        channel.pipeline().addLast(new HelloHandler(channel));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on %s: %s".formatted(address, binding.cause().getMessage()), binding.cause());
        }
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class HelloHandler extends FrameHandler {
        private final Future<?> timeout;

        HelloHandler(Channel channel) {
            super(channel, new FrameBuffer(), NodeHello.MAX_FRAME_BYTES);
            timeout = channel.eventLoop().schedule(() -> channel.close(), HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            // Silent connections must neither use up the log's file descriptors nor keep a new peer out.
            handshakingChannels.add(channel);
            if (handshakingChannels.size() > descriptors.handshakeCount()) {
                handshakingChannels.removeFirst().close();
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext handlerContext) {
            timeout.cancel(false);
            handshakingChannels.remove(channel);
        }

        @Override
        public void receiveFrame(ByteReader frame) {
            stopReceiving();
            if (FrameType.read(frame) != FrameType.HELLO) {
                throw new MalformedDataException("the first frame must be HELLO");
            }
            if (context.tls() != null && !NodeTls.isEncrypted(channel)) {
                refuseConnection(ErrorCode.INCOMPATIBLE, "the node requires TLS, but the connection is plaintext");
                return;
            }
            try {
                router.routeConnection(
                        Hello.read(frame), frame, new IncomingConnection(context, this, this::admitClient));
            } catch (VelocityException exception) {
                refuseConnection(exception.getCode(), String.valueOf(exception.getMessage()));
            }
        }

        /** A handshake touches no replica, and anyone who reaches the port can start one. */
        @Override
        void onDefect(RuntimeException failure) {
            onMalformedInput(new MalformedDataException("cannot handle HELLO: " + failure));
        }

        @Override
        public void onMalformedInput(MalformedDataException exception) {
            refuseConnection(
                    ErrorCode.INVALID_INPUT,
                    frames.startsWithTlsHandshake()
                            ? "the connection uses TLS, but the node's configuration has no tls section"
                            : "this port speaks the binary protocol: " + exception.getMessage());
        }

        @Override
        public void onTlsFailure(String description) {
            context.security().recordRefusedConnection(channel.remoteAddress(), description);
            logRefusal(description);
        }

        private void admitClient() {
            if (clientCount.get() >= descriptors.clientCount()) {
                throw new VelocityException(
                        ErrorCode.OVERLOADED,
                        "the node has its limit of %s clients".formatted(descriptors.clientCount()));
            }
            clientCount.incrementAndGet();
            channel.closeFuture().addListener(closed -> clientCount.decrementAndGet());
        }

        private void logRefusal(String message) {
            long nowNanos = MonotonicClock.nanoTime();
            if (nowNanos >= nextRefusalLogNanos) {
                nextRefusalLogNanos = nowNanos + REFUSAL_LOG_INTERVAL_NANOS;
                LOGGER.warn("refused a connection from {}: {}", channel.remoteAddress(), message);
            }
        }

        private void refuseConnection(ErrorCode code, String message) {
            if (code != ErrorCode.UNAUTHENTICATED) {
                context.security().recordRefusedConnection(channel.remoteAddress(), message);
            }
            logRefusal(message);
            ByteWriter writer = new ByteWriter();
            Responses.writeError(writer, 0, code, message);
            Sockets.sendBuffer(channel, writer);
            channel.close();
        }
    }
}
