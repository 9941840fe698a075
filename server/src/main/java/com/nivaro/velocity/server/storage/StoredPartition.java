package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.StoredCheckpoint;
import java.io.IOException;
import java.security.SecureRandom;

/** A partition's store, and what it takes to rebuild the partition's state from it. */
public record StoredPartition(int partition, int partitionCount, Schema schema, PartitionStore store) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public LogPosition getCheckpointPosition() {
        StoredCheckpoint checkpoint = store.getCheckpoint();
        return checkpoint == null
                ? LogPosition.START
                : new LogPosition(checkpoint.point().index(), checkpoint.point().epoch());
    }

    /** Builds the state as of the last checkpoint. Blocks. */
    public RestoredCheckpoint restoreCheckpoint() throws IOException {
        try {
            return decodeCheckpoint();
        } catch (MalformedDataException cause) {
            throw store.recordMalformedContent(cause);
        }
    }

    private RestoredCheckpoint decodeCheckpoint() throws IOException {
        StoredCheckpoint checkpoint = store.getCheckpoint();
        PartitionState state = new PartitionState(
                schema,
                partition,
                partitionCount,
                RANDOM.nextLong(),
                checkpoint == null ? null : checkpoint.metadata());
        try {
            for (EventReplay replay : state.listEventReplays()) {
                store.scanRecords(replay);
                replay.completeReplay();
            }
            store.replayWindowChunks(state::replayWindowChunk);
        } catch (IOException | MalformedDataException failure) {
            state.close();
            throw failure;
        }
        state.prepareReads(System.currentTimeMillis());
        return new RestoredCheckpoint(checkpoint == null ? RecoveryPoint.EMPTY : checkpoint.point(), state);
    }
}
