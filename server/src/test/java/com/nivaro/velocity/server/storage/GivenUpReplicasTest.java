package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GivenUpReplicasTest {
    private static final Schema SCHEMA =
            Schema.parse("streams: {charges: {fields: {card: string}, primary_key: card}}", "s.yaml");

    @TempDir
    Path directory;

    @Test
    @SuppressWarnings("NullAway") // No entry follows the checkpoint, so the log is not read.
    void keepsTheCheckpointAfterItsStoreIsDeletedAndSavesItOnce() throws IOException {
        Path root = directory.resolve("given-up");
        GivenUpReplicas givenUp = new GivenUpReplicas(root);
        try (var storage = new CheckpointStorage(directory.resolve("state"), CheckpointOptions.createUnpaced(1));
                PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            PartitionStore store = storage.openPartition(0);
            store.writeCheckpoint(new RecoveryPoint(5, 2, new byte[0]), state.beginCheckpoint());
            for (int attempt = 0; attempt < 2; attempt++) {
                givenUp.saveReplica(
                        new StoredPartition(0, 1, SCHEMA, store), null, Runnable::run, 6, new LogPosition(5, 2));
            }
            storage.deletePartition(0);
        }

        assertThat(root.resolve("partition-0-epoch-2-index-5/checkpoint/manifest"))
                .isNotEmptyFile();
        Map<String, Long> counters = new HashMap<>();
        givenUp.addCounters(counters);
        assertThat(counters).containsEntry("given_up_replica_count", 1L);
    }
}
