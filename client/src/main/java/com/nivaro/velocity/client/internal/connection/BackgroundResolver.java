package com.nivaro.velocity.client.internal.connection;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Resolves host names off the I/O thread, so that a slow name server delays only the connections that need it. Each
 * name has at most one look-up running, on a thread of its own.
 */
final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
    static final BackgroundResolver SYSTEM = new BackgroundResolver(InetAddress::getAllByName);

    /** A blocking look-up that returns at least one address. */
    interface NameService {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final NameService nameService;
    private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new ConcurrentHashMap<>();

    BackgroundResolver(NameService nameService) {
        this.nameService = nameService;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
        return new InetNameResolver(executor) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                resolveHost(host, promise, addresses -> addresses.get(0));
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                resolveHost(host, promise, Function.identity());
            }
        }.asAddressResolver();
    }

    private <T> void resolveHost(String host, Promise<T> promise, Function<List<InetAddress>, T> selector) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            promise.trySuccess(selector.apply(List.of(literal)));
            return;
        }
        lookupsByHost
                .computeIfAbsent(host, this::startLookup)
                .handle((addresses, failure) ->
                        failure == null ? promise.trySuccess(selector.apply(addresses)) : promise.tryFailure(failure));
    }

    private CompletableFuture<List<InetAddress>> startLookup(String host) {
        CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();
        Thread thread = new Thread(
                () -> {
                    try {
                        lookup.complete(List.of(nameService.findAddresses(host)));
                    } catch (UnknownHostException | RuntimeException failure) {
                        lookup.completeExceptionally(failure);
                    } finally {
                        lookupsByHost.remove(host);
                    }
                },
                "velocity-resolver");
        thread.setDaemon(true);
        thread.start();
        return lookup;
    }
}
