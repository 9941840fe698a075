package com.nivaro.velocity.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedCallLimiterTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final FeedCallLimiter limiter = new FeedCallLimiter(1L << 30);

    @Test
    void startsAWaitingCallWhenARunningOneEnds() {
        List<CompletableFuture<String>> calls =
                Stream.generate(CompletableFuture<String>::new).limit(8).toList();
        calls.forEach(
                call -> assertThat(limiter.submitCall("a", TIMEOUT, _ -> call)).isNotDone());
        CompletableFuture<String> expired =
                limiter.submitCall("a", Duration.ofMillis(1), _ -> completedFuture("expired"));
        CompletableFuture<String> invalid = limiter.submitCall("a", TIMEOUT, _ -> {
            throw new IllegalArgumentException("invalid");
        });
        CompletableFuture<String> last = limiter.submitCall("a", TIMEOUT, _ -> completedFuture("last"));

        assertThatThrownBy(expired::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
        assertThat(last).isNotDone();
        calls.getFirst().complete("first");

        assertThatThrownBy(invalid::join).hasRootCauseMessage("invalid");
        assertThat(last.join()).isEqualTo("last");
    }

    @Test
    void runsOneCallOfEachOtherConsumerWhileTheFirstHoldsEveryPermit() {
        for (int count = 0; count < 20; count++) {
            assertThat(limiter.submitCall("a", TIMEOUT, _ -> new CompletableFuture<>()))
                    .isNotDone();
        }
        var running = new CompletableFuture<Duration>();
        CompletableFuture<Duration> first = limiter.submitCall("b", TIMEOUT, _ -> running);
        CompletableFuture<Duration> second = limiter.submitCall("b", TIMEOUT, CompletableFuture::completedFuture);
        assertThat(second).isNotDone();

        running.complete(Duration.ZERO);

        assertThat(first.join()).isZero();
        assertThat(second.join()).as("the timeout that remains after the wait").isLessThan(TIMEOUT);
    }
}
