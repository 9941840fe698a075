package com.nivaro.velocity.server.storage;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.backup.BackupServer;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.file.CachedFile;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("changes a limit of the process")
final class LookupFailureTest {
    private static final Schema SCHEMA =
            Schema.parse("streams: {charges: {fields: {card: string}, primary_key: card}}", "s.yaml");

    @TempDir
    Path directory;

    @AfterEach
    void removeLimit() {
        CachedFile.setMaxOpenCount(Integer.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsWithoutAnotherRequestOnceTheFileIsReadable(boolean isDeviceError) throws IOException {
        List<byte[]> keys = storeEvents();
        // Each read must open the file that has the name at that time.
        CachedFile.setMaxOpenCount(0);
        try (var storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
                var threads = new StorageThreads(1, 1);
                var backups = new BackupServer(() -> {
                    throw new AssertionError("no backup is expected");
                })) {
            PartitionStore store = storage.openPartition(0);
            Path segment = findSegment();
            Path movedFile = Files.move(segment, directory.resolve("moved"));
            if (isDeviceError) {
                // EISDIR has the same kind as EIO.
                Files.createSymbolicLink(segment, directory);
            } else {
                // ELOOP has the same kind as EMFILE.
                Files.createSymbolicLink(segment, segment);
            }
            ReplicaStorage replica = createReplica(store, threads, backups);
            waitUntil("loading the dictionaries has failed", () -> replica.findFailure() != null);
            var isRead = new CompletableFuture<Boolean>();
            replica.readRecords(keys, values -> isRead.complete(values != null));
            assertThat(isRead.join()).isFalse();
            assertThat(replica.findFailure()).startsWith("cannot read stored records");
            assertThat(replica.hasDamage()).isEqualTo(isDeviceError);

            Files.move(movedFile, segment, StandardCopyOption.ATOMIC_MOVE);
            assertThat(store.getVerifier().tryClearDeviceErrors(new Pacer(Long.MAX_VALUE)))
                    .isEqualTo(isDeviceError);

            waitUntil("the replica reports no failure", () -> replica.findFailure() == null);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failsOnlyTheQueryAndExpiresWithoutAnotherRequest(boolean isDefect) throws IOException {
        storeEvents();
        try (var storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
                var threads = new StorageThreads(1, 1);
                var backups = new BackupServer(() -> {
                    throw new AssertionError("no backup is expected");
                })) {
            ReplicaStorage replica = createReplica(storage.openPartition(0), threads, backups);
            var isComplete = new CompletableFuture<Boolean>();

            replica.queryHistory(
                    _ -> {
                        if (isDefect) {
                            throw new IllegalStateException("a defect of the query");
                        }
                        throw new IOException("Too many open files");
                    },
                    isComplete::complete);

            assertThat(isComplete.join()).isFalse();
            waitUntil("the replica reports no failure", () -> replica.findFailure() == null);
        }
    }

    /** Fills several blocks of a segment, and returns the key of the first record. */
    private List<byte[]> storeEvents() throws IOException {
        try (var storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
                PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            long logTime = System.currentTimeMillis();
            ByteWriter entry = new ByteWriter().writeLong(logTime);
            Random random = new Random(1);
            for (int index = 0; index < 2000; index++) {
                ByteWriter request = new ByteWriter().writeVarLong(0).writeByte(0);
                PackedText.write(request, new UUID(random.nextLong(), random.nextLong()).toString());
                PackedText.write(request, "card");
                state.prepareWrite(FrameType.APPEND, new ByteReader(request.toByteArray()))
                        .writeCommand(new byte[1][], logTime, entry);
            }
            state.applyEntry(1, entry.toByteArray(), 0, null);
            CheckpointCut cut = state.beginCheckpoint();
            storage.openPartition(0).writeCheckpoint(new RecoveryPoint(1, 1, new byte[0]), cut);
            RecordCursor cursor = cut.records().openCursor();
            assertThat(cursor.moveToNext()).isTrue();
            return List.of(cursor.copyKey());
        }
    }

    private Path findSegment() throws IOException {
        return Directories.listChildren(directory.resolve("partition-0/store-1")).stream()
                .filter(path -> path.getFileName().toString().startsWith("segment"))
                .findFirst()
                .orElseThrow();
    }

    @SuppressWarnings("NullAway") // A lookup uses neither the log nor transfers or saved replicas.
    private static ReplicaStorage createReplica(PartitionStore store, StorageThreads threads, BackupServer backups) {
        return new ReplicaStorage(
                new StoredPartition(0, 1, SCHEMA, store), null, null, threads, null, backups, null, Runnable::run);
    }
}
