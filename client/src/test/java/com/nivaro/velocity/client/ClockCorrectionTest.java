package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** While clocks are corrected, a node can stop reporting a difference before the owner stops refusing current times. */
class ClockCorrectionTest extends FakeClusterFixture {
    private static final String TIME_REFUSAL = "time must be at most 10000 ms ahead of the cluster time";

    @Test
    void retriesARefusalOfATimeJustAfterADifferenceHasEnded() throws InterruptedException {
        CompletableFuture<AppendResult> append = startAppend();
        FakeRequest firstAttempt = cluster.takeRequest(FrameType.APPEND, 1);
        announceDifference(firstAttempt, -600_000);
        announceDifference(firstAttempt, 0);

        cluster.handler = request -> request.answerAppend(1);
        firstAttempt.refuse(
                ErrorCode.INVALID_INPUT,
                "time must be less than the retention of 1000 ms behind the cluster time",
                NodeAddress.NO_NODE,
                0);

        assertThat(append.join().aggregates().getIncompleteNames()).isEmpty();
    }

    @Test
    void retriesARefusalOfACurrentTimeWithoutAReportedDifference() throws InterruptedException {
        CompletableFuture<AppendResult> append = startAppendAt(System.currentTimeMillis());
        FakeRequest firstAttempt = cluster.takeRequest(FrameType.APPEND, 1);

        cluster.handler = request -> request.answerAppend(1);
        firstAttempt.refuse(ErrorCode.INVALID_INPUT, TIME_REFUSAL, NodeAddress.NO_NODE, 0);

        assertThat(append.join().position().offset()).isEqualTo(1);
    }

    @Test
    void retriesARefusalByARetentionThatHasNotPassedByTheCallersClock() throws InterruptedException {
        String refusal = "time must be less than the retention of 600000 ms behind the cluster time";
        CompletableFuture<AppendResult> expired = startAppendAt(System.currentTimeMillis() - 599_000);
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.INVALID_INPUT, refusal, NodeAddress.NO_NODE, 0);
        assertFailure(expired, ErrorCode.INVALID_INPUT, refusal);

        CompletableFuture<AppendResult> current = startAppendAt(System.currentTimeMillis());
        FakeRequest firstAttempt = cluster.takeRequest(FrameType.APPEND, 1);
        cluster.handler = request -> request.answerAppend(1);
        firstAttempt.refuse(ErrorCode.INVALID_INPUT, refusal, NodeAddress.NO_NODE, 0);

        assertThat(current.join().position().offset()).isEqualTo(1);
    }

    @Test
    void reportsARefusalOfATimeThatIsAheadOfTheCallersClockToo() throws InterruptedException {
        CompletableFuture<AppendResult> append = startAppendAt(System.currentTimeMillis() + 60_000);
        FakeRequest firstAttempt = cluster.takeRequest(FrameType.APPEND, 1);
        announceDifference(firstAttempt, 0);

        firstAttempt.refuse(ErrorCode.INVALID_INPUT, TIME_REFUSAL, NodeAddress.NO_NODE, 0);

        assertFailure(append, ErrorCode.INVALID_INPUT, TIME_REFUSAL);
    }

    @Test
    void reportsARefusalOfACurrentTimeWithoutTheCheckOfClocks() throws InterruptedException {
        replaceClient(cluster.createBuilder().checkClock(false));
        CompletableFuture<AppendResult> append = startAppendAt(System.currentTimeMillis());

        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.INVALID_INPUT, TIME_REFUSAL, NodeAddress.NO_NODE, 0);

        assertFailure(append, ErrorCode.INVALID_INPUT, TIME_REFUSAL);
    }

    private CompletableFuture<AppendResult> startAppendAt(long timeMillis) {
        return client.appendAsync(STREAM, FakeCluster.createEvent().withTime(timeMillis));
    }

    private static void announceDifference(FakeRequest request, long differenceMillis) {
        FakeNode.sendFrame(
                request.socket(), FrameType.CLOCK, writer -> writer.writeLong(0).writeLong(differenceMillis));
    }
}
