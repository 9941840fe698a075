package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Callbacks that block the I/O thread. */
class CallbackTest extends FakeClusterFixture {
    private static final ReadOptions SHORT_READ = ReadOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT);

    @Test
    void refusesToWaitForAnyFutureOfTheClientInACallback() throws Exception {
        CompletableFuture<Void> callback = startAppend().thenRun(() -> {
            for (CompletableFuture<?> future : List.of(
                    startAppend(),
                    startAppend().thenApply(AppendResult::position),
                    client.decideAsync(STREAM, DecisionRequest.of("decline", "d1", "4000")),
                    client.getStatusAsync(),
                    client.readOutcomesAsync(STREAM, null))) {
                assertThatThrownBy(future::join).hasMessageContaining("thenCompose");
                assertThatThrownBy(future::get).isInstanceOf(IllegalStateException.class);
                assertThatThrownBy(() -> future.get(1, TimeUnit.HOURS)).isInstanceOf(IllegalStateException.class);
            }
        });
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        callback.get();
    }

    @Test
    void allowsWaitingInAnAsynchronousStage() throws Exception {
        cluster.handler = request -> request.answerAppend(7);
        assertThat(startAppend()
                        .thenApplyAsync(first -> startAppend().join())
                        .get()
                        .position()
                        .offset())
                .isEqualTo(7);
    }

    @Test
    void endsAnIndirectWaitAtTheTimeoutAndThenServesAgain() throws Exception {
        CompletableFuture<Void> callback = startAppend()
                .thenRun(() -> CompletableFuture.allOf(startShortAppend()).join());
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(1);
        assertFailure(callback, ErrorCode.OUTCOME_UNKNOWN, "I/O thread is blocked");
        cluster.handler = request -> request.answerAppend(2);
        assertThat(startAppend().get().position().offset()).isEqualTo(2);
    }

    @Test
    void keepsTheTimeoutsOfOtherThreadsWhileACallbackBlocks() throws Exception {
        CountDownLatch isBlocked = new CountDownLatch(1);
        CompletableFuture<Void> release = new CompletableFuture<>();
        startAppend().thenRun(() -> {
            isBlocked.countDown();
            release.join();
        });
        FakeRequest first = cluster.takeRequest(FrameType.APPEND, 1);
        CompletableFuture<AppendResult> sentBefore = startShortAppend();
        cluster.takeRequest(FrameType.APPEND, 1);
        first.answerAppend(1);
        isBlocked.await();
        assertFailure(client.readAsync(STREAM, "card", "4000", SHORT_READ), ErrorCode.NO_QUORUM, "blocked");
        assertFailure(sentBefore, ErrorCode.OUTCOME_UNKNOWN);
        release.complete(null);
    }
}
