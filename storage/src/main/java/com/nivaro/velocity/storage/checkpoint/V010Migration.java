package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and converts the checkpoints of release 0.1.0, for which {@link Manifest#isV010Format} holds. The module {@code migration}
 * implements it, so that no other needs RocksDB. Thread-safe.
 */
public interface V010Migration {
    /** The subdirectory of such a store that holds its records. */
    String DATABASE_NAME = "records";

    /** Returns the last log entry that the checkpoint in {@code directory} covers, or null if there is no checkpoint. */
    @Nullable
    RecoveryPoint readRecoveryPoint(Path directory, int partition) throws IOException;

    /** See {@link FileVerifier#verifyFiles}. */
    void verifyFiles(Path directory, int partition, Predicate<String> fileNames) throws IOException;

    /** Converts the partition's own store, which stays intact, into the next one, and returns the manifest to commit. */
    Manifest migrateOwnStore(int partition, PartitionPaths paths, CheckpointOptions options) throws IOException;

    /** Converts the partition's incoming files into the store {@code storeNumber}, and returns the manifest to commit. */
    Manifest migrateIncoming(int partition, PartitionPaths paths, long storeNumber, CheckpointOptions options)
            throws IOException;
}
