package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.NettyTransport;
import com.nivaro.velocity.client.PacedEventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * The gateway's threads. Each wakes at a limited rate, so that under load one wake-up serves many requests and answers.
 * An idle thread wakes at once. Measurements: {@code journal/client.md}.
 */
final class HttpEventLoops extends MultiThreadIoEventLoopGroup {
    private static final int MAX_ITERATIONS_PER_SECOND = 2_000;
    private static final ThreadFactory THREAD_FACTORY = new DefaultThreadFactory("velocity-http", true);

    HttpEventLoops(int threadCount) {
        super(threadCount, THREAD_FACTORY, NettyTransport.createHandlerFactory());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new Pacer().loop;
    }

    private static final class Pacer {
        final PacedEventLoop loop = new PacedEventLoop(THREAD_FACTORY, MAX_ITERATIONS_PER_SECOND, this::countIteration);

        /** Responses go to separate sockets and cannot be merged, so a whole iteration counts as one write. */
        private long countIteration() {
            loop.recordWrites(1);
            return Long.MAX_VALUE;
        }
    }
}
