package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.storage.StoredPartition;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.LogDownload;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/** Fills the store of one partition: with the backup's checkpoint, and then with the entries that follow it. */
record PartitionRestore(
        BackupTarget source, RestorePoint point, StoredPartition stored, List<Tombstone> laterErasures) {
    /** Bounds the memory of the replayed records. */
    private static final long CHECKPOINT_BYTES = 64L << 20;

    /** Returns the start of the partition's lost interval. {@code download} has its part of the point's log. */
    long restorePartition(LogDownload download, long cutMillis) throws IOException {
        int partition = stored.partition();
        source.restoreCheckpoint(point.catalog(), partition, stored.store());
        RestoredCheckpoint checkpoint = stored.restoreCheckpoint();
        long epoch = checkpoint.point().epoch();
        try (PartitionState state = checkpoint.state()) {
            RestorePoint.LogRange log = point.log();
            var replay = new BackupEntries.Replay(
                    state,
                    checkpoint.point().index(),
                    log == null ? null : log.boundsByPartition().get(partition));
            source.readEntries(point.catalog(), partition, replay::replayChunk);
            download.consumeEntries(partition, entries -> {
                replay.replayArchivedEntries(entries);
                limitMemory(state, replay.getLastIndex(), epoch);
            });
            replay.applyErasures(laterErasures);
            ArchiveHeader fence = point.fence();
            replay.markRestored(
                    point.catalog().clusterId(),
                    cutMillis,
                    fence == null ? 0 : fence.archiveId(),
                    fence == null ? 0 : fence.sequence());
            writeCheckpoint(state, replay.getLastIndex() + 1, epoch);
            return state.getLostSinceMillis();
        } catch (UncheckedIOException failure) {
            throw Objects.requireNonNull(failure.getCause());
        }
    }

    private void limitMemory(PartitionState state, long index, long epoch) {
        state.setReadTime(state.getLogTime());
        boolean needsSweep = true;
        while (needsSweep) {
            needsSweep = state.sweep();
        }
        if (state.getUncheckpointedBytes() >= CHECKPOINT_BYTES) {
            try {
                writeCheckpoint(state, index, epoch);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    /** The empty configuration replaces the members of the old cluster by the initial voters of the new one. */
    private void writeCheckpoint(PartitionState state, long index, long epoch) throws IOException {
        stored.store()
                .writeCheckpoint(
                        new RecoveryPoint(
                                index, Math.max(epoch, state.getEpoch()), RecoveryPoint.EMPTY.configuration()),
                        state.beginCheckpoint());
        state.completeCheckpoint();
    }
}
