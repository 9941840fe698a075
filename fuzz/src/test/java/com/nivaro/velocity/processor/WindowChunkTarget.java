package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;

/** Replays a chunk of window inputs. What is accepted must survive an append and a sweep. */
public final class WindowChunkTarget implements FuzzTarget {
    private final CheckpointCut cut = CheckpointMetadataTarget.createCut();

    @Override
    public List<byte[]> createSeeds() {
        return cut.windowChunks();
    }

    @Override
    public void runInput(byte[] input) {
        try (PartitionState state = CheckpointMetadataTarget.createState(cut.encodeMetadata())) {
            try {
                state.replayWindowChunk(input);
            } catch (MalformedDataException damage) {
                return;
            } catch (IllegalStateException refusal) {
                assertThat(refusal).hasMessageFindingMatch("(format|schema) version");
                return;
            }
            CheckpointMetadataTarget.appendEvent(state, "e3");
            state.sweep();
            assertThat(state.getKeyCount()).isPositive();
        }
    }
}
