package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The decisions of {@code examples/payments.yaml}. */
class CorrectionsTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Requests REQUESTS = new Requests(Requests.loadExampleSchema(), 0);

    private final TestReplica replica = new TestReplica(REQUESTS.schema(), 0, 1, 1);
    private int decisionCount;

    @BeforeEach
    void appendCharge() {
        replica.executeWrite(
                APPEND, REQUESTS.encodeAppend("e1", "c1", null, Map.of("merchant", "m", "amount", 100)), NOW);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @ParameterizedTest
    @CsvSource({"decline, charge_declined", "reverse, charge_reversed"})
    void endsAChargeOnceAndKeepsItInTheVelocityCounts(String correction, String reason) {
        assertThat(decide(correction, 0)).isEmpty();
        for (String decision : List.of("refund", "decline", "reverse")) {
            assertThat(decide(decision, 1)).isEqualTo(reason);
        }
        assertThat(Answers.readAggregates(replica.executeRead(
                        FrameType.READ_AGGREGATES, REQUESTS.encodeAggregatesRead(0, "c1", false), NOW)))
                .containsExactly(1L, 100L);
        assertThat(replica.getState().getLastDeltaSequence(0)).isEqualTo(1);
    }

    @Test
    void cancelsAtMostTheRefundedAmount() {
        assertThat(decide("refund", 100)).isEmpty();
        assertThat(decide("reverse", 0)).isEqualTo("charge_refunded");
        assertThat(decide("decline", 0)).isEqualTo("charge_refunded");
        assertThat(decide("cancel_refund", 101)).isEqualTo("exceeds_refunded_amount");
        assertThat(decide("cancel_refund", 30)).isEmpty();
        assertThat(decide("refund", 31)).isEqualTo("exceeds_refundable_amount");
        assertThat(decide("cancel_refund", 70)).isEmpty();
        assertThat(decide("reverse", 0)).isEmpty();
    }

    /** Returns the reason. A decision without the parameter ignores {@code amount}. */
    private String decide(String name, long amount) {
        byte[] body = REQUESTS.encodeDecision(name, "k" + decisionCount++, "c1", "e1", Map.of("amount", amount));
        return Answers.readDecision(replica.executeWrite(DECIDE, body, NOW), REQUESTS.getStream())
                .outcome()
                .reason();
    }
}
