package com.nivaro.velocity.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.history.RefundOutcome.Verdict;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Each of two senders has 100 transactions per second, whose times are up to 5 s old. */
class RetentionTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final long SECOND = 1_000_000_000;

    private static Retention createRetention(String duration) {
        Workload workload = Workload.load(null, Map.of("retention", duration, "duration", "52s"));
        Retention retention = new Retention(workload, new RunClock(0, ORIGIN_MILLIS), 2, PreloadedEvents.NONE);
        for (int second = 0; second < 60; second++) {
            retention.recordSecond(0, second, 100L * second);
            retention.recordSecond(1, second, 100L * second);
        }
        return retention;
    }

    @Test
    void retainsAnEventUntilTheEarliestTimeThatItCanHaveExpires() {
        Retention retention = createRetention("30s");
        long firstIndexOfTenthSecond = 2 * 1000;

        assertThat(retention.isRetained(firstIndexOfTenthSecond, ORIGIN_MILLIS + 34_999))
                .isTrue();
        assertThat(retention.isRetained(firstIndexOfTenthSecond - 1, ORIGIN_MILLIS + 34_999))
                .isFalse();
        assertThat(retention.isRetained(firstIndexOfTenthSecond, ORIGIN_MILLIS + 35_000))
                .isFalse();
        assertThat(retention.isRetained(2 * 5999, ORIGIN_MILLIS + 100_000)).isFalse();
    }

    @Test
    void refundsOnlyChargesThatOutlastTheRetries() {
        Retention retention = createRetention("30s");

        assertThat(retention.findFirstRefundableSequence(1, 10 * SECOND)).isZero();
        assertThat(retention.findFirstRefundableSequence(1, 50 * SECOND)).isEqualTo(3700);
    }

    @Test
    void excusesAMissingChargeOnlyFromTheTimeAtWhichItCanExpire() {
        assertThat(classifyMissingCharge("30s", 34_999)).isEqualTo(Verdict.EVENT_NOT_FOUND);
        assertThat(classifyMissingCharge("30s", 35_000)).isEqualTo(Verdict.EVENT_EXPIRED);
        assertThat(classifyMissingCharge("0s", 35_000)).isEqualTo(Verdict.EVENT_NOT_FOUND);
    }

    /** The charge is the first of the tenth second. */
    private static Verdict classifyMissingCharge(String retention, long elapsedMillis) {
        UUID id = new UUID(0, 0);
        DecisionResult result = new DecisionResult(
                false,
                "event_not_found",
                id,
                false,
                Map.of(),
                Map.of(),
                new Position(0, 1, 1),
                ORIGIN_MILLIS + elapsedMillis,
                "refund",
                "r1",
                "card",
                "e1",
                Map.of(),
                id);
        return PaymentsSchema.toRefundOutcome(
                        result, timeMillis -> createRetention(retention).isRetained(2 * 1000, timeMillis))
                .verdict();
    }

    @Test
    void retainsThePreloadedEventsThatAreYoungerThanTheRetention() {
        Workload workload = Workload.load(null, Map.of("retention", "30s"));
        Retention retention = new Retention(
                workload, new RunClock(0, ORIGIN_MILLIS), 2, new PreloadedEvents(4000, ORIGIN_MILLIS - 40_000, 10));

        assertThat(retention.isRetained(2 * 1500, ORIGIN_MILLIS)).isFalse();
        assertThat(retention.isRetained(2 * 1501, ORIGIN_MILLIS)).isTrue();
    }

    @Test
    void retainsEverythingWithoutARetention() {
        assertThat(createRetention("0s").isRetained(0, 2 * ORIGIN_MILLIS)).isTrue();
    }
}
