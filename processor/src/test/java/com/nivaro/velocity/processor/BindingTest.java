package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.BIND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BindingTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              payments: &stream
                fields: {card: string}
                primary_key: card
                state:
                  touch_count: {type: int, default: 0}
                decisions:
                  touch: {target: key, update: {touch_count: "state.touch_count + 1"}}
              transfers: *stream
            """, "test.yaml");

    private final Requests payments = new Requests(SCHEMA, 0);
    private final Requests transfers = new Requests(SCHEMA, 1);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private final byte[] original = encodeTouch(payments, "c1");

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void refusesAnIdempotencyKeyInAnotherStreamInBothSteps() {
        byte[] otherStream = encodeTouch(transfers, "c1");
        replica.executeWrite(BIND, original, NOW);
        assertConflict(BIND, otherStream);
        replica.executeWrite(DECIDE, original, NOW);
        assertConflict(DECIDE, otherStream);
    }

    @Test
    void keepsTheBindingAndTheOutcomeAfterAConflict() {
        byte[] otherCard = encodeTouch(payments, "c2");
        replica.executeWrite(BIND, original, NOW);
        Answers.Outcome outcome = executeOriginal().outcome();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertConflict(BIND, otherCard);
            assertConflict(DECIDE, otherCard);
        }
        replica.executeWrite(BIND, original, NOW);
        assertThat(executeOriginal()).isEqualTo(new Answers.Decision(true, outcome));
    }

    private Answers.Decision executeOriginal() {
        return Answers.readDecision(replica.executeWrite(DECIDE, original, NOW), payments.getStream());
    }

    private void assertConflict(FrameType step, byte[] body) {
        assertThatThrownBy(() -> replica.executeWrite(step, body, NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }

    private static byte[] encodeTouch(Requests requests, String card) {
        return requests.encodeDecision("touch", "k", card, null, Map.of());
    }
}
