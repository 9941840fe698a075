package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small requests with answers of 240 KB, at three real shards in virtual time. */
class LargeAnswersTest {
    private static final int REQUEST_COUNT = 300;

    /** The budget of 32 MiB and one group of lookups. All answers together have 72 MB. */
    private static final long MAX_WRITE_BYTES_PER_POLL = 44L << 20;

    private static final Schema SCHEMA = Schema.parse(
            """
            streams:
              charges:
                fields: {card: string, note: {type: string, optional: true}}
                primary_key: card
                aggregates:
                  card:
            """
                    + IntStream.rangeClosed(1, 16)
                            .mapToObj(days -> "        note_%s: {function: last, field: note, window: %sd}\n"
                                    .formatted(days, days))
                            .collect(Collectors.joining()),
            "test");

    private final ShardGroup group = new ShardGroup(SCHEMA);

    @BeforeEach
    void appendLargeEvent() {
        group.sendAppend("large", "x".repeat(15_000));
        group.awaitAnswers(1);
    }

    @Test
    void boundsTheAnswersOfOnePollToNewAppends() {
        IntStream.range(0, REQUEST_COUNT).forEach(index -> group.sendAppend("e" + index, ""));

        group.awaitAnswers(REQUEST_COUNT);

        assertThat(group.maxResponseBytes).isBetween(240_000L, MAX_WRITE_BYTES_PER_POLL);
    }

    @Test
    void boundsTheAnswersOfOnePollToReads() {
        for (int index = 0; index < REQUEST_COUNT; index++) {
            group.sendRequest(FrameType.READ_AGGREGATES, body -> {
                ReadBounds.write(body, 0, 0, new long[] {0});
                PackedText.write(body.writeVarLong(0).writeVarLong(0).writeByte(0), "card");
            });
        }

        group.awaitAnswers(REQUEST_COUNT);

        assertThat(group.maxResponseBytes).isBetween(240_000L, 1L << 20);
    }
}
