package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The checkpoints of one replica, across processes. A write returns false if an injected fault has failed it. */
sealed interface CheckpointStore permits ModelCheckpointStore, RealCheckpointStore {
    /** While the store is closed, its files may hold a later checkpoint that a crash has interrupted. */
    RecoveryPoint getPoint();

    byte @Nullable [] getMetadata();

    boolean[] queryFilter(List<byte[]> keys, SplittableRandom random);

    List<byte @Nullable []> readRecords(List<byte[]> keys);

    void scanRecords(RecordScan scan);

    void queryHistory(StoredHistory.Query query);

    void replayWindowChunks(Consumer<byte[]> consumer);

    boolean tryWriteCheckpoint(RecoveryPoint point, CheckpointCut cut);

    /** {@code source} is of the same class, and has a checkpoint at {@code minimumIndex} or later. */
    boolean tryCopyFrom(CheckpointStore source, ReceiveOptions options);

    /** Returns a closed copy. */
    CheckpointStore copy();

    default void openStore() {}

    default void closeStore() {}

    default void losePower() {}
}
