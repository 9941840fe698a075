package com.nivaro.velocity.processor;

import static com.nivaro.velocity.processor.CheckpointMetadataTarget.LOG_TIME;
import static com.nivaro.velocity.processor.CheckpointMetadataTarget.appendEvent;
import static com.nivaro.velocity.processor.CheckpointMetadataTarget.createState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;

/**
 * Parses the input as the next version of the schema. One that is accepted must be applicable to a partition with events,
 * and restorable from its checkpoint. The input is also decoded as a partition's progress report, and as a compiled revision.
 */
public final class SchemaChangeTarget implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        String extendedText = Inputs.SCHEMA_TEXT
                .replace("amount: int, online", "amount: int, shop: {type: string, optional: true}, online")
                .replace(
                        "      pair:\n",
                        "      shop: {least: {function: min, field: amount, window: 2h, resolution: 1m}}\n      pair:\n");
        try (PartitionState state = createState(null)) {
            return List.of(
                    Inputs.SCHEMA_TEXT.getBytes(UTF_8),
                    extendedText.getBytes(UTF_8),
                    Inputs.SCHEMA
                            .parseSuccessor(new SchemaSource(extendedText, true), "seed")
                            .getSource()
                            .compiled(),
                    readProgress(state));
        }
    }

    @Override
    public void runInput(byte[] input) {
        try {
            SchemaProgress.read(new ByteReader(input));
        } catch (MalformedDataException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
        try {
            Inputs.SCHEMA.resolveSuccessor(new SchemaSource("", false, input.length == 0 ? new byte[1] : input));
        } catch (MalformedDataException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
        Schema schema;
        try {
            schema = Inputs.SCHEMA.parseSuccessor(new SchemaSource(new String(input, UTF_8), true), "fuzz");
        } catch (SchemaException refusal) {
            assertThat(refusal).hasMessageStartingWith("fuzz");
            return;
        }
        try (PartitionState state = createState(null)) {
            appendEvent(state, "e1");
            ByteWriter entry = new ByteWriter().writeLong(LOG_TIME);
            state.writeSchemaCommand(schema, entry);
            state.applyEntry(1, entry.toByteArray(), 0, null);
            assertThat(SchemaProgress.read(new ByteReader(readProgress(state))).streams())
                    .hasSameSizeAs(schema.getStreams());
            try (PartitionState restored = createState(state.beginCheckpoint().encodeMetadata())) {
                assertThat(restored.getSchema().getFingerprint()).isEqualTo(schema.getFingerprint());
            }
        }
    }

    private static byte[] readProgress(PartitionState state) {
        ByteWriter answer = new ByteWriter();
        state.prepareRead(FrameType.READ_SCHEMA_PROGRESS, new ByteReader())
                .writeAnswer(new byte[0][], LOG_TIME, answer);
        return answer.toByteArray();
    }
}
