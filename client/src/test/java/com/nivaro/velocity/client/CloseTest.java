package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CloseTest extends FakeClusterFixture {
    @Test
    void waitsForTheAnswersOfAcceptedCalls() {
        cluster.handler = request -> request.answerAppend(1);
        List<CompletableFuture<AppendResult>> appends =
                Stream.generate(this::startAppend).limit(500).toList();
        client.close();
        assertThat(appends).allSatisfy(append -> assertThat(append).isCompleted());
    }

    @Test
    void sendsTheLaterStepsOfAnAcceptedCallButRefusesNewCalls() throws Exception {
        CompletableFuture<AppendResult> append = client.appendAsync(
                STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS.withInclude(List.of("merchant")));
        FakeRequest write = cluster.takeRequest(FrameType.APPEND, 1);
        CompletableFuture<Void> closedInCallback = startAppend().thenRun(client::close);
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        closedInCallback.get();
        assertFailure(startAppend(), ErrorCode.CLIENT_CLOSED);
        cluster.handler = FakeRequest::answerAggregates;
        write.answerAppend(2);
        assertThat(append.get().included()).containsKey("merchant");
    }

    @Test
    void failsUnansweredCallsAtTheTimeLimit() throws Exception {
        CompletableFuture<AppendResult> append = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1);
        client.close(SHORT_TIMEOUT);
        assertFailure(append, ErrorCode.OUTCOME_UNKNOWN, "closed");
    }

    @Test
    void stopsWaitingWhenInterrupted() throws Exception {
        CompletableFuture<AppendResult> append = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1);
        Thread.currentThread().interrupt();
        client.close(Duration.ofSeconds(Long.MAX_VALUE));
        assertThat(Thread.interrupted()).isTrue();
        assertFailure(append, ErrorCode.OUTCOME_UNKNOWN, "closed");
    }

    @Test
    void returnsAlthoughACallbackBlocks() throws Exception {
        CompletableFuture<Void> isBlocked = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        CompletableFuture<Void> callback = startAppend().thenRun(() -> {
            isBlocked.complete(null);
            release.join();
        });
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        isBlocked.get();
        client.close(Duration.ZERO);
        assertThat(callback).isNotDone();
        release.complete(null);
    }
}
