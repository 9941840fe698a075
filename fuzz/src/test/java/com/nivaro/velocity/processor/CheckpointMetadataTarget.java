package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;

/** Restores checkpoint metadata. What is accepted must survive an append, a trim and another checkpoint. */
public final class CheckpointMetadataTarget implements FuzzTarget {
    static final long LOG_TIME = 1_800_000_000_000L;

    private static final int TAGGED_VERSION = 7;

    static PartitionState createState(byte[] metadata) {
        return new PartitionState(Inputs.SCHEMA, 0, 1, 1, metadata);
    }

    /** Returns the cut of a state with two events and one delivered delta, whose records are already freed. */
    static CheckpointCut createCut() {
        try (PartitionState state = createState(null)) {
            appendEvent(state, "e1");
            ByteWriter batch = new ByteWriter();
            state.writeDeltaBatch(0, 0, Integer.MAX_VALUE, batch);
            ByteWriter entry = new ByteWriter().writeLong(LOG_TIME);
            state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
            state.applyEntry(1, entry.toByteArray(), 0, null);
            appendEvent(state, "e2");
            CheckpointCut cut = state.beginCheckpoint();
            // Closing the state frees its chunks.
            return new CheckpointCut(
                    cut.records(),
                    List.copyOf(cut.windowChunks()),
                    cut.windowExpiryTime(),
                    cut.logTime(),
                    cut.metadataEncoder());
        }
    }

    static void appendEvent(PartitionState state, String id) {
        ByteWriter entry = new ByteWriter().writeLong(LOG_TIME);
        byte[] body = Inputs.writeAppend(new ByteWriter(), id, "4000").toByteArray();
        state.prepareWrite(FrameType.APPEND, new ByteReader(body)).writeCommand(new byte[1][], LOG_TIME, entry);
        state.applyEntry(1, entry.toByteArray(), 0, null);
    }

    @Override
    public List<byte[]> createSeeds() {
        byte[] positional = createCut().encodeMetadata();
        ByteWriter tagged = new ByteWriter().writeByte(TAGGED_VERSION);
        TaggedSections.EMPTY.write(tagged);
        return List.of(positional, tagged.writeBytes(positional).toByteArray());
    }

    @Override
    public void runInput(byte[] input) {
        PartitionState restored;
        try {
            restored = createState(input);
        } catch (MalformedDataException damage) {
            return;
        } catch (IllegalStateException refusal) {
            assertThat(refusal).hasMessageFindingMatch("format version|expected partition|another schema");
            return;
        }
        try (PartitionState state = restored) {
            appendEvent(state, "e3");
            long sequence = state.writeDeltaBatch(0, 0, 1, new ByteWriter());
            ByteWriter entry = new ByteWriter().writeLong(LOG_TIME);
            state.writeTrimCommand(new long[] {sequence}, entry);
            state.applyEntry(1, entry.toByteArray(), 0, null);
            assertThat(state.getOutboxBytes()).isNotNegative();
            assertThat(state.beginCheckpoint().encodeMetadata()).isNotEmpty();
        }
    }
}
