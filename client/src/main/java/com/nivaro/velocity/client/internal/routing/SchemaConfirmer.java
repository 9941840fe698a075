package com.nivaro.velocity.client.internal.routing;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Proves that the client's schema is current. A replica of the metadata group answers a PING to that group once a majority
 * has confirmed its state, and announces its schema first. Requests share these rounds. Confined to the I/O thread.
 */
final class SchemaConfirmer {
    private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_DELAY_MILLIS = 50;

    private final Dispatcher dispatcher;
    private final EventLoop eventLoop;
    private List<Request<?>> waitingRequests = new ArrayList<>();
    private boolean isRunning;

    SchemaConfirmer(Dispatcher dispatcher, EventLoop eventLoop) {
        this.dispatcher = dispatcher;
        this.eventLoop = eventLoop;
    }

    /** Calls {@link Dispatcher#onSchemaConfirmed} after a round that starts after this call, unless the request has ended. */
    void addRequest(Request<?> request) {
        waitingRequests.add(request);
        if (!isRunning) {
            isRunning = true;
            // The dispatcher may be iterating over its requests.
            eventLoop.execute(this::startRound);
        }
    }

    private void startRound() {
        waitingRequests.removeIf(request -> !dispatcher.isActive(request));
        isRunning = !waitingRequests.isEmpty();
        if (!isRunning) {
            return;
        }
        List<Request<?>> requests = waitingRequests;
        waitingRequests = new ArrayList<>();
        long deadlineNanos = MonotonicClock.nanoTime() + ROUND_TIMEOUT_NANOS;
        sendPing(deadlineNanos).whenComplete((answer, failure) -> {
            if (failure == null) {
                eventLoop.execute(() -> finishRound(requests));
            } else {
                waitingRequests.addAll(requests);
                eventLoop.schedule(this::startRound, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    private void finishRound(List<Request<?>> requests) {
        for (Request<?> request : requests) {
            if (dispatcher.isActive(request)) {
                dispatcher.onSchemaConfirmed(request);
            }
        }
        startRound();
    }

    private CompletableFuture<Boolean> sendPing(long deadlineNanos) {
        Request<Boolean> ping = new Request<>(
                Request.Kind.READ,
                FrameType.PING,
                METADATA_PARTITION,
                new ByteWriter(0),
                deadlineNanos,
                (answer, group, answerNodeId) -> true);

        ping.shardIndex = 0;
        ping.isCountedInFlight = false;
        dispatcher.addRequest(ping, MonotonicClock.nanoTime());
        return ping;
    }
}
