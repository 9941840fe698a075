package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.NettyTransport;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.metrics.MetricsRegistry;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.tls.NodeTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The HTTP API of one node, on an embedded client; see {@code docs/http-api.md}. */
public final class HttpGateway implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 8_192;
    private static final int MAX_IN_FLIGHT_REQUESTS = 131_072;
    private static final int MAX_REQUEST_LINE_BYTES = 32 * 1024;
    private static final int MAX_HEADER_BYTES = 16 * 1024;
    private static final int IDLE_TIMEOUT_SECONDS = 300;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);
    private static final long MAX_BUFFERED_BYTES = 128 * 1024 * 1024;

    private final VelocityClient client;
    private final EventLoopGroup group;
    private final Channel serverChannel;

    private HttpGateway(VelocityClient client, EventLoopGroup group, Channel serverChannel) {
        this.client = client;
        this.group = group;
        this.serverChannel = serverChannel;
    }

    /**
     * Starts listening at once. Requests wait, until their timeout, for {@code localServer} to answer.
     *
     * @param localServer {@code host:port} of this node's binary protocol
     * @param tls secures both HTTP and the embedded client; null for plaintext
     * @param isServing the readiness of this node; called on the gateway's threads
     * @throws UncheckedIOException if {@code address} cannot be bound
     */
    public static HttpGateway start(
            InetSocketAddress address,
            String localServer,
            String zone,
            @Nullable NodeTls tls,
            NodeSecurity security,
            MetricsRegistry metrics,
            BooleanSupplier isServing) {
        // Parsed events take a few times the size of their JSON.
        long bufferLimitBytes = Math.clamp(
                Runtime.getRuntime().maxMemory() / 16, 2L * HttpConnection.MAX_BODY_BYTES, MAX_BUFFERED_BYTES);
        return start(
                address,
                localServer,
                zone,
                tls,
                security,
                metrics,
                isServing,
                new BufferBudget(bufferLimitBytes, TRANSFER_TIMEOUT));
    }

    static HttpGateway start(
            InetSocketAddress address,
            String localServer,
            String zone,
            @Nullable NodeTls tls,
            NodeSecurity security,
            MetricsRegistry metrics,
            BooleanSupplier isServing,
            BufferBudget budget) {
        VelocityClient client = VelocityClient.builder()
                .servers(localServer)
                .zone(zone)
                .tls(tls)
                .credential(security.getNodeCredential())
                .maxInFlight(MAX_IN_FLIGHT_REQUESTS)
                .build();
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        EventLoopGroup group =
                NettyTransport.createEventLoopGroup(threadCount, new DefaultThreadFactory("velocity-http", true));
        ChannelFuture bindFuture = new ServerBootstrap()
                .group(group)
                .channel(NettyTransport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ConnectionInitializer(
                        new ApiHandler(client, new RouteAccess(security), new HttpMetrics(metrics), isServing),
                        budget,
                        tls))
                .bind(address)
                .awaitUninterruptibly();
        HttpGateway gateway = new HttpGateway(client, group, bindFuture.channel());
        if (!bindFuture.isSuccess()) {
            gateway.close();
            throw new UncheckedIOException(
                    "cannot listen on http_address=%s: %s"
                            .formatted(address, bindFuture.cause().getMessage()),
                    new IOException(bindFuture.cause()));
        }
        return gateway;
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    /** Stops listening, answers the unfinished requests with a problem, and closes the connections. */
    @Override
    public void close() {
        if (serverChannel.isOpen()) {
            serverChannel.close().awaitUninterruptibly();
        }
        client.close();
        if (!group.isShuttingDown()) {
            // An empty task per thread runs after the responses that closing the client has queued.
            group.forEach(executor -> executor.submit(() -> {}).awaitUninterruptibly());
        }
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class ConnectionInitializer extends ChannelInitializer<Channel> {
        private final ApiHandler api;
        private final BufferBudget budget;
        private final @Nullable NodeTls tls;
        private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);

        ConnectionInitializer(ApiHandler api, BufferBudget budget, @Nullable NodeTls tls) {
            this.api = api;
            this.tls = tls;
            this.budget = budget;
        }

        @Override
        protected void initChannel(Channel channel) {
            if (!connectionPermits.tryAcquire()) {
                channel.close();
                return;
            }
            channel.closeFuture().addListener(closed -> connectionPermits.release());
            if (tls != null) {
                channel.pipeline().addLast(tls.createHttpHandler());
            }
            HttpDecoderConfig config = new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)
                    .setMaxChunkSize(64 * 1024);
            channel.pipeline()
                    .addLast(
                            // Input does not count as activity, so a caller cannot keep a connection by sending slowly.
                            new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                            new HttpRequestDecoder(config),
                            new HttpConnection(api, budget, tls != null));
        }
    }
}
