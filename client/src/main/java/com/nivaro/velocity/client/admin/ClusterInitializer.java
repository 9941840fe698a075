package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.client.internal.routing.ClientOptions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.transport.NettyTransport;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends {@code velocity cluster init}. It needs no {@code VelocityClient}, because an empty node has no map to give. */
public record ClusterInitializer(ClientOptions options) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

    /** A node takes the delay of a request for a difference of the clocks, so a refusal that took longer is repeated once. */
    private static final Duration MAX_REFUSAL_DELAY = Duration.ofSeconds(1);

    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int MAX_ANSWER_BYTES = 64 << 10;

    /** Asks the servers in turn until one answers, and returns whether the cluster was created by this call. */
    public boolean initializeCluster() throws InterruptedException {
        long deadlineNanos = MonotonicClock.nanoTime() + options.timeout().toNanos();
        EventLoopGroup loop = NettyTransport.createEventLoopGroup(1, options.threadFactory(), MonotonicClock::nanoTime);
        try {
            boolean hasRepeatedRefusal = false;
            for (int attempt = 0; ; attempt++) {
                long startNanos = MonotonicClock.nanoTime();
                InetSocketAddress server =
                        options.servers().get(attempt % options.servers().size());
                try {
                    return sendRequest(loop, server, attempt / options.servers().size());
                } catch (VelocityException failure) {
                    if (!hasRepeatedRefusal
                            && failure.getCode() == ErrorCode.INVALID_INPUT
                            && MonotonicClock.nanoTime() - startNanos > MAX_REFUSAL_DELAY.toNanos()) {
                        hasRepeatedRefusal = true;
                    } else if (!failure.isRetryable()) {
                        throw failure;
                    } else if (MonotonicClock.nanoTime() - deadlineNanos >= 0) {
                        throw new VelocityException(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "the initialization needs every configured node, and can be repeated safely: "
                                        + failure.getMessage());
                    }
                }
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        } finally {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private boolean sendRequest(EventLoopGroup loop, InetSocketAddress server, int addressIndex)
            throws InterruptedException {
        RequestHandler handler = new RequestHandler(options, server);
        ChannelFuture connection = new Bootstrap()
                .group(loop)
                .channel(NettyTransport.getChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(handler)
                .connect(resolveServer(server, addressIndex))
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        handler.answer.completeExceptionally(result.cause());
                    }
                });
        try {
            return handler.answer.get(ATTEMPT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            throw cause instanceof VelocityException refusal
                    ? refusal
                    : new VelocityException(
                            ErrorCode.NO_QUORUM,
                            "%s:%s: %s"
                                    .formatted(
                                            server.getHostString(),
                                            server.getPort(),
                                            Objects.requireNonNullElseGet(
                                                    TlsHandlers.describeTlsFailure(cause), cause::toString)));
        } finally {
            connection.channel().close();
        }
    }

    private static InetSocketAddress resolveServer(InetSocketAddress server, int addressIndex) {
        try {
            InetAddress[] addresses = InetAddress.getAllByName(server.getHostString());
            return new InetSocketAddress(addresses[addressIndex % addresses.length], server.getPort());
        } catch (UnknownHostException exception) {
            throw new VelocityException(ErrorCode.NO_QUORUM, exception.toString());
        }
    }

    private static final class RequestHandler extends SimpleChannelInboundHandler<ByteBuf> {
        final CompletableFuture<Boolean> answer = new CompletableFuture<>();

        private final ClientOptions options;
        private final InetSocketAddress server;
        private final FrameBuffer frames = new FrameBuffer();

        RequestHandler(ClientOptions options, InetSocketAddress server) {
            this.options = options;
            this.server = server;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            ByteWriter hello = new ByteWriter();
            options.handshake().writeHello(context.channel(), server, new Hello(Hello.Role.INITIALIZATION, 0), hello);
            context.writeAndFlush(Unpooled.wrappedBuffer(hello.toByteArray()));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            frames.addInput(input, input.readableBytes(), ByteBuf::readBytes);
            ByteReader frame = frames.pollFrame(MAX_ANSWER_BYTES);
            if (frame != null) {
                answer.complete(Responses.readHelloAnswer(frame).readBoolean());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            answer.completeExceptionally(new ClosedChannelException());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            answer.completeExceptionally(cause);
        }
    }
}
