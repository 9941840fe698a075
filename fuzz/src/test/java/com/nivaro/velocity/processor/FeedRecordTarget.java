package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.List;
import java.util.Objects;

/** Expands the feed record of a guarded append, which holds an event record with a compact outcome. */
public final class FeedRecordTarget implements FuzzTarget {
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                decisions: {authorize: {target: append, parameters: {limit: {type: int, default: 1}}}}
            """, "s.yaml");

    @Override
    public List<byte[]> createSeeds() {
        ByteWriter request = new ByteWriter().writeVarLong(0).writeByte(RequestFlags.HAS_DECISION);
        PackedText.write(request, "e1");
        PackedText.write(request, "4000");
        request.writeVarLong(0).writeSizedBytes(new byte[0]);
        try (PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            ByteWriter entry = new ByteWriter().writeLong(CheckpointMetadataTarget.LOG_TIME);
            state.prepareWrite(FrameType.APPEND, new ByteReader(request.toByteArray()))
                    .writeCommand(new byte[1][], CheckpointMetadataTarget.LOG_TIME, entry);
            state.applyEntry(1, entry.toByteArray(), 0, null);
            return List.of(Objects.requireNonNull(state.findRecentRecord(RecordKeys.createFeedKey(0, 0))));
        }
    }

    @Override
    public void runInput(byte[] input) {
        try {
            byte[] outcome = FeedRecord.findOutcome("charges", input, Long.MIN_VALUE);
            if (outcome != null && outcome.length > 0) {
                OutcomeRecord.writeOutcome(outcome, new ByteWriter());
            }
        } catch (MalformedDataException damage) {
            return;
        } catch (IllegalStateException refusal) {
            assertThat(refusal).hasMessageContaining("version");
        }
    }
}
