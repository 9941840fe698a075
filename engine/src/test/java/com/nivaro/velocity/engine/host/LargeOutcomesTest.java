package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small decisions whose outcomes hold 250 KB of state defaults, at three real shards in virtual time. */
class LargeOutcomesTest {
    private static final int REQUEST_COUNT = 200;

    /** Half of the budget of 32 MiB, since an outcome counts twice, and one group of lookups. All have 50 MB. */
    private static final long MAX_OUTCOME_BYTES_PER_POLL = 28L << 20;

    private static final Schema SCHEMA = Schema.parse(
            """
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                decisions:
                  check: {target: key, require: [{condition: "true", reason: never}]}
                state:
            """
                    + IntStream.range(0, 1_000)
                            .mapToObj(index ->
                                    "      s%s: {type: string, default: %s}\n".formatted(index, "x".repeat(250)))
                            .collect(Collectors.joining()),
            "test");

    private final ShardGroup group = new ShardGroup(SCHEMA);

    @Test
    void boundsTheOutcomesOfOnePoll() {
        sendDecisions();
        group.awaitAnswers(REQUEST_COUNT);
        assertThat(group.maxResponseBytes).isBetween(250_000L, MAX_OUTCOME_BYTES_PER_POLL);
    }

    @Test
    void refusesAdmittedDecisionsOnceTheReserveIsExhausted() {
        sendDecisions();
        group.runTicks(1);
        group.receiver.isReserveExhausted = true;
        assertThatThrownBy(() -> group.awaitAnswers(REQUEST_COUNT)).hasMessageContaining("no room for the outcome");
    }

    private void sendDecisions() {
        IntStream.range(0, REQUEST_COUNT)
                .forEach(index -> group.sendRequest(FrameType.DECIDE, body -> {
                    PackedText.write(body.writeVarLong(0).writeVarLong(0), "key-" + index);
                    PackedText.write(body, "card-" + index);
                    body.writeBoolean(false);
                }));
    }
}
