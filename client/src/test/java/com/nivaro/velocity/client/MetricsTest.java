package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.metrics.CallObserver;
import com.nivaro.velocity.client.metrics.MicrometerObserver;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MetricsTest extends FakeClusterFixture {
    private final MeterRegistry registry = new SimpleMeterRegistry();

    @Test
    void usesMicrometerByDefaultIfItIsPresent() {
        assertThat(CallObserver.findDefault()).isInstanceOf(MicrometerObserver.class);
    }

    @Test
    void recordsLatencyRetriesAndErrors() throws Exception {
        replaceClient(cluster.createBuilder().observer(new MicrometerObserver(registry)));
        CompletableFuture<AppendResult> append = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.NO_QUORUM);
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        append.get();
        assertFailure(client.readAsync("other", "card", "4000"), ErrorCode.UNKNOWN_STREAM);

        assertThat(getTimer("append", "ok").count()).isOne();
        assertThat(getTimer("append", "ok").totalTime(TimeUnit.NANOSECONDS)).isPositive();
        assertThat(getTimer("read", "unknown_stream").count()).isOne();
        assertThat(registry.get("velocity.client.retries")
                        .tag("request", "append")
                        .counter()
                        .count())
                .as("after the redirect by node 2, and after the refusal by node 1")
                .isEqualTo(2);
    }

    @Test
    void recordsAnAppendWithMutableValuesOnce() throws Exception {
        cluster.featureLevel = FeatureRange.CURRENT_BUILD.maxLevel();
        replaceClient(cluster.createBuilder().observer(new MicrometerObserver(registry)));
        cluster.handler = request -> request.answerAppend(1);

        client.append(STREAM, FakeCluster.createEvent().with("refunded", 1).withMutableValues());

        assertThat(getTimer("append", "ok").count()).isOne();
    }

    @Test
    void recordsEachCallOnceAndBeforeItsCallbacks() throws Exception {
        replaceClient(cluster.createBuilder().maxInFlight(1).observer(new MicrometerObserver(registry)));
        // A read that is not answered within 25 ms is hedged, so reads bypass the queue of expected requests.
        CompletableFuture<Void> readAtNode2 = new CompletableFuture<>();
        var enqueuer = cluster.handler;
        cluster.handler = request -> {
            if (request.type() != FrameType.READ_AGGREGATES) {
                enqueuer.accept(request);
            } else if (request.nodeId() == 2) {
                readAtNode2.complete(null);
                request.answerAggregates();
            }
        };
        CompletableFuture<Long> countInCallback = client.appendAsync(
                        STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS.withInclude(List.of("merchant")))
                .thenApply(result -> getTimer("append", "ok").count());
        assertFailure(startAppend(), ErrorCode.OVERLOADED);
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        assertThat(countInCallback.get()).isOne();
        assertThat(readAtNode2).isDone();

        CompletableFuture<Long> countInErrorCallback = startAppend()
                .handle((result, failure) -> getTimer("append", "too_large").count());
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.TOO_LARGE);

        assertThat(countInErrorCallback.get()).isOne();
        assertThat(getTimer("append", "overloaded").count()).isOne();
    }

    private Timer getTimer(String operation, String outcome) {
        return registry.get("velocity.client.calls")
                .tags("operation", operation, "outcome", outcome)
                .timer();
    }
}
