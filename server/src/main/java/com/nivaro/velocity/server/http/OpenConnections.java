package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.MonotonicClock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The handler of the listening socket, which bounds the number of connections. Beyond the limit it closes those that
 * have been idle for longest, and accepts no more until they are closed, so new callers wait in the kernel's backlog.
 */
final class OpenConnections extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenConnections.class);
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RECHECK_INTERVAL_MILLIS = 2;

    /** One scan closes this share of the limit in advance, so that the following connections need none. */
    private static final int EVICTION_BATCH_DIVISOR = 128;

    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final int maxConnectionCount;
    private final HttpMetrics metrics;
    private long nextLogNanos = MonotonicClock.nanoTime();

    OpenConnections(int maxConnectionCount, HttpMetrics metrics) {
        this.maxConnectionCount = maxConnectionCount;
        this.metrics = metrics;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        // A channel can have listeners only once it is registered, which the next handler does.
        context.fireChannelRead(accepted);
        channels.add((Channel) accepted);
        if (context.channel().config().isAutoRead()) {
            enforceLimit(context);
        }
    }

    /** Closes every connection once it has no unfinished request, and waits for that up to {@code timeout}. */
    void closeWhenIdle(Duration timeout) {
        channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.Signal.DRAIN));
        channels.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
    }

    private void enforceLimit(ChannelHandlerContext context) {
        int excessCount = channels.size() - maxConnectionCount;
        context.channel().config().setAutoRead(excessCount <= 0);
        if (excessCount > 0 && context.channel().isOpen()) {
            evictConnections(excessCount + maxConnectionCount / EVICTION_BATCH_DIVISOR);
            context.executor().schedule(() -> enforceLimit(context), RECHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void evictConnections(int connectionCount) {
        long nowNanos = MonotonicClock.nanoTime();
        channels.stream()
                .map(channel -> Map.entry(channel, HttpConnection.getIdleNanos(channel, nowNanos)))
                .filter(idle -> idle.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(connectionCount)
                .forEach(idle -> idle.getKey().pipeline().fireUserEventTriggered(HttpConnection.Signal.EVICT));
        metrics.countConnectionLimit();
        if (nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOGGER.warn("the limit of {} HTTP connections is reached; closing idle ones", maxConnectionCount);
        }
    }
}
