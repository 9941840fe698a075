package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointMetadata;
import com.nivaro.velocity.processor.state.CheckpointSection;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** The metadata of checkpoints. Release 0.3.0 wrote {@code checkpoint-bytes.csv}, which must never change. */
class CheckpointBytesTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string, shop: string}
                primary_key: card
                aggregates:
                  card: {recent: {function: count, window: 1h}}
                  shop: {total: {function: count, window: lifetime}}
            """, "test.yaml");

    @ParameterizedTest
    @CsvFileSource(resources = "/checkpoint-bytes.csv")
    void keepsTheBytesOfTheSecondLevel(boolean hasRules, boolean hasFence, boolean hasDataLoss, String expectedHex) {
        byte[] expected = HexFormat.of().parseHex(expectedHex);

        assertThat(createMetadata(hasRules, hasFence, hasDataLoss)).isEqualTo(expected);
        try (PartitionState restored = new PartitionState(SCHEMA, 0, 1, 1, expected)) {
            assertThat(restored.beginCheckpoint().encodeMetadata()).isEqualTo(expected);
        }
    }

    @Test
    void restoresEachSectionAndRefusesAnUnknownOne() {
        List<String> restoredValues = new ArrayList<>();
        CheckpointSection first = new CheckpointSection(
                1001, (_, writer) -> writer.writeString("a"), (_, reader) -> restoredValues.add(reader.readString()));
        CheckpointSection second = new CheckpointSection(1000, (_, writer) -> writer.writeString("b"), first.decoder());
        CheckpointSection empty = new CheckpointSection(1002, (_, _) -> {}, first.decoder());
        CheckpointMetadata format = new CheckpointMetadata(0, 1, List.of(first, second, empty));
        byte[] positional = createMetadata(true, true, true);

        byte[] tagged = copyMetadata(format, positional);

        assertThat(restoredValues).isEmpty();
        assertThat(tagged).startsWith(7).endsWith(positional);
        assertThat(copyMetadata(format, tagged)).isEqualTo(tagged);
        assertThat(restoredValues).containsExactly("a", "b");
        assertThat(copyMetadata(new CheckpointMetadata(0, 1, List.of(empty)), positional))
                .isEqualTo(positional);
        assertThatThrownBy(() -> copyMetadata(new CheckpointMetadata(0, 1, List.of(first)), tagged))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("the sections [1000, 1001]");
    }

    private static byte[] copyMetadata(CheckpointMetadata format, byte[] encoded) {
        try (PartitionComponents components = PartitionComponents.createEmpty(SCHEMA, 0, 1, 1)) {
            format.restoreState(encoded, components);
            return format.captureState(components).get();
        }
    }

    /** Each flag adds a part that the format of level 2 omits otherwise. */
    private static byte[] createMetadata(boolean hasRules, boolean hasFence, boolean hasDataLoss) {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            ByteWriter entry = TestReplica.beginEntry(NOW);
            if (hasRules) {
                EvaluationRules.writeActivation(entry);
            }
            if (hasDataLoss) {
                PartitionLineage.writeForkCommand(CommandType.START_TIMELINE, new UUID(3, 4), 0, entry);
            }
            if (hasFence) {
                SizePrefix.endContent(entry, CommandType.FENCE_DECISIONS.beginCommand(entry));
            }
            replica.applyEntry(entry, null);
            replica.executeWrite(
                    FrameType.APPEND, new Requests(SCHEMA, 0).encodeAppend("e1", "c1", NOW, Map.of("shop", "s1")), NOW);
            return replica.getState().beginCheckpoint().encodeMetadata();
        }
    }
}
