package com.nivaro.velocity.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A discrete-event model of one partition, which executes 80,000 requests per second in order, also after their timeout.
 * It stalls once. Its clients have a {@link ConcurrencyLimit}, and their callers make four attempts of 25 ms.
 */
class OverloadModelTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SERVICE_NANOS = 12_500;
    private static final long ROUND_TRIP_NANOS = 5 * MILLISECOND;
    private static final long TIMEOUT_NANOS = 25 * MILLISECOND;
    private static final long POLL_NANOS = 2 * MILLISECOND;
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final long STALL_NANOS = 150 * MILLISECOND;
    private static final long MEASUREMENT_START_NANOS = 500 * MILLISECOND;
    private static final long END_NANOS = 1500 * MILLISECOND;

    private record Task(long dueNanos, Runnable action) {}

    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
    private long nowNanos;
    private long idleNanos = STALL_NANOS;
    private long answeredCount;

    @ParameterizedTest
    @CsvSource({"6, 0.7, 0.68", "6, 2, 0.9", "600, 0.7, 0.68", "600, 2, 0.9"})
    void keepsAnsweringAfterAStall(int clientCount, double offeredShare, double minAnsweredShare) {
        List<ConcurrencyLimit> limits = Stream.generate(() -> new ConcurrencyLimit(0))
                .limit(clientCount)
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        while (nowNanos < END_NANOS) {
            long arrivalNanos = nowNanos + (long) (-Math.log(1 - random.nextDouble()) * SERVICE_NANOS / offeredShare);
            while (!tasks.isEmpty() && tasks.element().dueNanos() <= arrivalNanos) {
                nowNanos = tasks.element().dueNanos();
                tasks.remove().action().run();
            }
            nowNanos = arrivalNanos;
            startAttempt(limits.get(random.nextInt(clientCount)), 1);
        }

        double share = (double) answeredCount * SERVICE_NANOS / (END_NANOS - MEASUREMENT_START_NANOS);
        assertThat(share).isGreaterThan(minAnsweredShare);
    }

    private void startAttempt(ConcurrencyLimit limit, int attemptCount) {
        Runnable retry = attemptCount < MAX_ATTEMPT_COUNT ? () -> startAttempt(limit, attemptCount + 1) : () -> {};
        sendWhenPermitted(limit.new Permit(nowNanos, TIMEOUT_NANOS), nowNanos + TIMEOUT_NANOS, retry);
    }

    private void sendWhenPermitted(ConcurrencyLimit.Permit permit, long deadlineNanos, Runnable retry) {
        if (permit.tryAcquire(nowNanos)) {
            idleNanos = Math.max(idleNanos, nowNanos) + SERVICE_NANOS;
            long answerNanos = idleNanos + ROUND_TRIP_NANOS;
            tasks.add(new Task(Math.min(answerNanos, deadlineNanos), () -> {
                if (answerNanos < deadlineNanos) {
                    permit.releaseAfterAnswer(nowNanos);
                    answeredCount += nowNanos >= MEASUREMENT_START_NANOS ? 1 : 0;
                } else {
                    permit.releaseAfterFailure(/* isTimeout= */ true, nowNanos);
                    retry.run();
                }
            }));
        } else if (nowNanos < permit.getWaitEndNanos()) {
            long pollNanos = Math.min(permit.getWaitEndNanos(), nowNanos + POLL_NANOS);
            tasks.add(new Task(pollNanos, () -> sendWhenPermitted(permit, deadlineNanos, retry)));
        } else {
            retry.run();
        }
    }
}
