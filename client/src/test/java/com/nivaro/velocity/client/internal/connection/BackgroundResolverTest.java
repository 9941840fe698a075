package com.nivaro.velocity.client.internal.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.resolver.AddressResolver;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BackgroundResolverTest {
    private final CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private final EventExecutor executor = new DefaultEventExecutor();
    private final AddressResolver<InetSocketAddress> resolver = new BackgroundResolver(host -> {
                if (host.equals("unknown")) {
                    throw new UnknownHostException(host);
                }
                lookupCount.incrementAndGet();
                return answer.join();
            })
            .getResolver(executor);

    @AfterEach
    void stopExecutor() {
        executor.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void sharesOneSlowLookupAndResolvesOtherHostsMeanwhile() throws InterruptedException {
        Future<InetSocketAddress> first = resolveHost("slow");
        Future<InetSocketAddress> second = resolveHost("slow");
        assertThat(resolveHost("127.0.0.2").await().isSuccess()).isTrue();
        assertThat(resolveHost("unknown").await().cause()).isInstanceOf(UnknownHostException.class);
        assertThat(first.isDone()).isFalse();

        answer.complete(new InetAddress[] {InetAddress.getLoopbackAddress()});
        assertThat(first.await().getNow().getAddress()).isEqualTo(InetAddress.getLoopbackAddress());
        assertThat(second.await().isSuccess()).isTrue();
        assertThat(lookupCount).hasValue(1);
    }

    private Future<InetSocketAddress> resolveHost(String host) {
        return resolver.resolve(InetSocketAddress.createUnresolved(host, 7400));
    }
}
