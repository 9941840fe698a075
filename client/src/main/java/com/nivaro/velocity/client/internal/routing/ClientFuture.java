package com.nivaro.velocity.client.internal.routing;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that the I/O thread completes, and for which that thread therefore must not wait. So are its dependents. */
public class ClientFuture<T extends @Nullable Object> extends CompletableFuture<T> {
    private @Nullable EventExecutor eventLoop;

    public static IllegalStateException createBlockingError() {
        return new IllegalStateException("a callback must not wait for the client, because it runs on the client's I/O"
                + " thread; use thenCompose with an Async method, or thenApplyAsync");
    }

    /** Called before the future is returned to a caller. */
    public final void setEventLoop(@Nullable EventExecutor completingLoop) {
        eventLoop = completingLoop;
    }

    @Override
    public final <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
        ClientFuture<U> dependent = new ClientFuture<>();
        dependent.setEventLoop(eventLoop);
        return dependent;
    }

    @Override
    public final T join() {
        requireOtherThread();
        return super.join();
    }

    @Override
    public final T get() throws InterruptedException, ExecutionException {
        requireOtherThread();
        return super.get();
    }

    @Override
    public final T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        requireOtherThread();
        return super.get(timeout, unit);
    }

    private void requireOtherThread() {
        if (!isDone() && eventLoop != null && eventLoop.inEventLoop()) {
            throw createBlockingError();
        }
    }
}
