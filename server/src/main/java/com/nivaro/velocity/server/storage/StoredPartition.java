package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointContent;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.StoredCheckpoint;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.UndecodableContentException;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A partition's store, and what it takes to rebuild the partition's state from it. */
public record StoredPartition(int partition, int partitionCount, Schema schema, PartitionStore store) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredPartition.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    public LogPosition getCheckpointPosition() {
        StoredCheckpoint checkpoint = store.getCheckpoint();
        return checkpoint == null
                ? LogPosition.START
                : new LogPosition(checkpoint.point().index(), checkpoint.point().epoch());
    }

    /** Builds the state as of the last checkpoint. Blocks. */
    public RestoredCheckpoint restoreCheckpoint() throws IOException {
        return loadCheckpoint(store);
    }

    /**
     * Like {@link #restoreCheckpoint}. If the checkpoint is damaged or cannot be decoded, it leaves the files as they are
     * and returns an empty state with a {@link RestoredCheckpoint#loadFailure}.
     */
    RestoredCheckpoint recoverCheckpoint() throws IOException {
        try {
            return restoreCheckpoint();
        } catch (DamagedStoreException | UndecodableContentException failure) {
            LOGGER.error("Partition {} keeps its files and waits for a copy from another replica", partition, failure);
            return new RestoredCheckpoint(
                    getRecoveryPoint(store),
                    new PartitionState(schema, partition, partitionCount, RANDOM.nextLong(), null),
                    String.valueOf(failure.getMessage()));
        }
    }

    /** Builds the state of the received checkpoint, which replaces the store only if that succeeds. Blocks. */
    RestoredCheckpoint installReceivedCheckpoint(long minimumIndex) throws IOException {
        List<PartitionState> loadedStates = new ArrayList<>();
        try {
            return store.getTransfers().installReceived(minimumIndex, content -> {
                RestoredCheckpoint loaded = loadCheckpoint(content);
                loadedStates.add(loaded.state());
                store.getFlagFiles().addFlags(Set.of(ReplicaFlag.COPIED));
                return loaded;
            });
        } catch (IOException failure) {
            loadedStates.forEach(PartitionState::close);
            if (failure instanceof DamagedStoreException && !store.hasDamage()) {
                // The copy shares immutable files with this store, and would share the damaged one at each attempt.
                store.getVerifier().verifyChecksums();
            }
            throw failure;
        }
    }

    private RestoredCheckpoint loadCheckpoint(CheckpointContent content) throws IOException {
        try {
            return decodeCheckpoint(content);
        } catch (MalformedDataException cause) {
            throw new UndecodableContentException("the checkpoint of partition " + partition, cause);
        }
    }

    private static RecoveryPoint getRecoveryPoint(CheckpointContent content) {
        StoredCheckpoint checkpoint = content.getCheckpoint();
        return checkpoint == null ? RecoveryPoint.EMPTY : checkpoint.point();
    }

    private RestoredCheckpoint decodeCheckpoint(CheckpointContent content) throws IOException {
        StoredCheckpoint checkpoint = content.getCheckpoint();
        PartitionState state = new PartitionState(
                schema,
                partition,
                partitionCount,
                RANDOM.nextLong(),
                checkpoint == null ? null : checkpoint.metadata());
        try {
            for (EventReplay replay : state.listEventReplays()) {
                content.scanRecords(replay);
                replay.completeReplay();
            }
            content.replayWindowChunks(state::replayWindowChunk);
        } catch (IOException | MalformedDataException failure) {
            state.close();
            throw failure;
        }
        state.prepareReads(System.currentTimeMillis());
        return new RestoredCheckpoint(getRecoveryPoint(content), state);
    }
}
