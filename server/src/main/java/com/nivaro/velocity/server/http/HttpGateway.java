package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.metrics.MetricsRegistry;
import com.nivaro.velocity.server.network.CallerClocks;
import com.nivaro.velocity.server.network.DescriptorBudget;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API of one node, on an embedded client; see {@code docs/develop/http-api.md}. */
public final class HttpGateway implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpGateway.class);
    private static final int MAX_IN_FLIGHT_REQUESTS = 131_072;
    private static final int IDLE_TIMEOUT_SECONDS = 300;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);
    private static final long MAX_BUFFERED_BYTES = 128 * 1024 * 1024;

    /** Lets a connection that is between two requests send the next, whose response announces the close. */
    private static final Duration CLOSE_NOTICE_PERIOD = Duration.ofMillis(100);

    /** The default timeout of a request. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

    /** What bounds a gateway's memory and file descriptors. */
    record Limits(BufferBudget buffers, int maxConnectionCount) {}

    private final VelocityClient client;
    private final EventLoopGroup group;
    private final Channel serverChannel;
    private final Readiness readiness;
    private final OpenConnections connections;

    private HttpGateway(
            VelocityClient client,
            EventLoopGroup group,
            Channel serverChannel,
            Readiness readiness,
            OpenConnections connections) {
        this.readiness = readiness;
        this.connections = connections;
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
            CallerClocks callerClocks,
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
                callerClocks,
                metrics,
                isServing,
                new Limits(
                        new BufferBudget(bufferLimitBytes, TRANSFER_TIMEOUT),
                        DescriptorBudget.readBudget().httpConnectionCount()));
    }

    static HttpGateway start(
            InetSocketAddress address,
            String localServer,
            String zone,
            @Nullable NodeTls tls,
            NodeSecurity security,
            CallerClocks callerClocks,
            MetricsRegistry metrics,
            BooleanSupplier isServing,
            Limits limits) {
        VelocityClient client = VelocityClient.builder()
                .servers(localServer)
                .zone(zone)
                .tls(tls)
                .credential(security.getNodeCredential())
                // One node's wrong clock must change no answer.
                .checkClock(false)
                .maxInFlight(MAX_IN_FLIGHT_REQUESTS)
                .build();
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        EventLoopGroup group = NettyTransport.createEventLoopGroup(
                threadCount, new DefaultThreadFactory("velocity-http", true), MonotonicClock::nanoTime);
        Readiness readiness =
                new Readiness(() -> isServing.getAsBoolean() && client.isClusterKnown(), MonotonicClock::nanoTime);
        HttpMetrics httpMetrics = new HttpMetrics(metrics);
        OpenConnections connections = new OpenConnections(limits.maxConnectionCount(), httpMetrics);
        ChannelFuture bindFuture = new ServerBootstrap()
                .group(group)
                .channel(NettyTransport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .handler(connections)
                .childHandler(new ConnectionInitializer(
                        new ApiHandler(client, new RouteAccess(security), httpMetrics, readiness, callerClocks),
                        limits.buffers(),
                        group,
                        tls))
                .bind(address)
                .awaitUninterruptibly();
        HttpGateway gateway = new HttpGateway(client, group, bindFuture.channel(), readiness, connections);
        if (!bindFuture.isSuccess()) {
            gateway.close();
            throw new UncheckedIOException(
                    "cannot listen on http_address=%s: %s"
                            .formatted(address, bindFuture.cause().getMessage()),
                    new IOException(bindFuture.cause()));
        }
        return gateway;
    }

    /** Returns the cluster as this gateway's requests reach it. */
    public CompletableFuture<ClusterStatus> getStatusAsync(Duration timeout) {
        return client.getStatusAsync(timeout);
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    /**
     * Fails readiness probes, stops listening, and waits for the accepted requests.
     *
     * @param shutdownDelay how long to keep serving first, if a load balancer has been probing
     */
    public void drainRequests(Duration shutdownDelay) {
        if (readiness.beginStop()) {
            LOGGER.info(
                    "/readyz is being probed, so HTTP is served for another shutdown_delay={} ms",
                    shutdownDelay.toMillis());
            sleepUninterruptibly(shutdownDelay);
        }
        serverChannel.close().awaitUninterruptibly();
        sleepUninterruptibly(CLOSE_NOTICE_PERIOD);
        connections.closeWhenIdle(DRAIN_TIMEOUT);
    }

    /** Stops listening, answers the unfinished requests with a problem, and closes the connections. */
    @Override
    public void close() {
        if (serverChannel.isOpen()) {
            serverChannel.close().awaitUninterruptibly();
        }
        client.close(Duration.ZERO);
        if (!group.isShuttingDown()) {
            // An empty task per thread runs after the responses that closing the client has queued.
            group.forEach(executor -> executor.submit(() -> {}).awaitUninterruptibly());
        }
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void sleepUninterruptibly(Duration duration) {
        group.terminationFuture().awaitUninterruptibly(duration.toMillis());
    }

    private static final class ConnectionInitializer extends ChannelInitializer<Channel> {
        private final ApiHandler api;
        private final BufferBudget budget;
        private final @Nullable NodeTls tls;
        private final AtomicLong longLineBytes = new AtomicLong();
        private final Map<EventExecutor, PollClock> pollClocks = new ConcurrentHashMap<>();

        ConnectionInitializer(ApiHandler api, BufferBudget budget, EventLoopGroup group, @Nullable NodeTls tls) {
            this.api = api;
            this.tls = tls;
            this.budget = budget;
            // A loop's first connection can arrive during a stall.
            group.forEach(loop -> pollClocks.put(loop, new PollClock(loop)));
        }

        @Override
        protected void initChannel(Channel channel) {
            PollClock pollClock = Objects.requireNonNull(pollClocks.get(channel.eventLoop()));
            var queueTracker = new ReceiveQueueTracker();
            channel.pipeline().addLast(queueTracker);
            if (tls != null) {
                channel.pipeline().addLast(tls.createHttpHandler());
            }
            channel.pipeline()
                    .addLast(
                            // Input does not count as activity, so a caller cannot keep a connection by sending slowly.
                            new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                            new LongLineDecoder(longLineBytes),
                            new HttpConnection(api, budget, tls != null, channel.eventLoop(), pollClock, queueTracker));
        }
    }
}
