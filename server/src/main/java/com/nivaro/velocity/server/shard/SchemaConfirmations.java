package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.network.NetworkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Waits until this node, which need not have a replica of the metadata group, has everything that the group has
 * committed. Callers share the attempts, which are repeated until one succeeds. Confined to one shard's thread.
 */
final class SchemaConfirmations {
    private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_DELAY_MILLIS = 100;

    private final NetworkContext context;
    private final Executor shardExecutor;
    private final List<Runnable> callbacks = new ArrayList<>();

    SchemaConfirmations(NetworkContext context, Executor shardExecutor) {
        this.context = context;
        this.shardExecutor = shardExecutor;
    }

    /** Runs {@code callback} after an attempt that starts after this call. */
    void addCallback(Runnable callback) {
        callbacks.add(callback);
        if (callbacks.size() == 1) {
            startAttempt();
        }
    }

    private void startAttempt() {
        RequestRouter router = context.requestRouter();
        if (router == null) {
            finishAttempt(0);
            return;
        }
        int callbackCount = callbacks.size();
        router.readConfirmedMetadata(MonotonicClock.nanoTime() + ATTEMPT_TIMEOUT_NANOS)
                .thenApply(state -> context.view().getState().version() >= state.version())
                .exceptionally(_ -> false)
                .thenAccept(isCurrent -> shardExecutor.execute(() -> finishAttempt(isCurrent ? callbackCount : 0)));
    }

    private void finishAttempt(int confirmedCount) {
        List<Runnable> confirmedCallbacks = callbacks.subList(0, confirmedCount);
        confirmedCallbacks.forEach(Runnable::run);
        confirmedCallbacks.clear();
        if (!callbacks.isEmpty()) {
            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, shardExecutor)
                    .execute(this::startAttempt);
        }
    }
}
