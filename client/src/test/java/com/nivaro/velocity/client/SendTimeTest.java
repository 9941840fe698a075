package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SendTimeTest extends FakeClusterFixture {
    private static final long NODE_NANOS = TimeUnit.DAYS.toNanos(-400);

    @Test
    void statesTheSendTimeOfAWriteOnceTheNodeHasSentItsClock() throws InterruptedException {
        FakeNode owner = cluster.getNode(1);
        CompletableFuture<AppendResult> append =
                client.appendAsync(FakeCluster.STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS);
        FakeRequest firstAttempt = cluster.takeRequest(FrameType.APPEND, 1);
        assertThat(owner.sendTimes).isEmpty();

        long startNanos = MonotonicClock.nanoTime();
        owner.announceClock(NODE_NANOS);
        firstAttempt.refuse(ErrorCode.OVERLOADED);
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.IDENTITY_CONFLICT);

        assertThat(owner.sendTimes.poll()).isBetween(NODE_NANOS, NODE_NANOS + MonotonicClock.nanoTime() - startNanos);
        assertThat(FakeCluster.getFailure(append).getCode()).isEqualTo(ErrorCode.IDENTITY_CONFLICT);
    }
}
