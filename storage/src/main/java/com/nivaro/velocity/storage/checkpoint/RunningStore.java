package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.reconciliation.RepairedStore;
import com.nivaro.velocity.storage.reconciliation.SnapshotRecords;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The store with {@code storeNumber}, which has a checkpoint. Each call fails once a copy has replaced it. */
record RunningStore(
        CommittedFiles files, StoreSnapshots snapshots, long storeNumber, CheckpointSummary.Reader reader, Pacer pacer)
        implements RepairedStore {
    @Override
    public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        List<byte @Nullable []> values =
                files.runLookup(current -> current.history().readRecords(keys));
        requireSameStore(files.getManifest());
        return values;
    }

    @Override
    public void readSnapshot(SnapshotAction action) throws IOException {
        CheckpointSnapshot snapshot = snapshots.linkCheckpoint(0);
        try {
            Manifest manifest =
                    Manifest.readFrom(snapshot.directory(), files.getManifest().partition());
            try (var records =
                    new SnapshotRecords(snapshot.directory(), manifest.history().segments(), pacer)) {
                action.runAction(records, readSummary(manifest));
            }
        } finally {
            snapshots.discardSnapshot(snapshot);
        }
    }

    @Override
    public void runUpdate(Update update) throws IOException {
        files.runUpdate(current -> {
            CheckpointSummary summary = readSummary();
            current.history().setLogIndex(getIndex());
            update.applyUpdate(
                    current.history(),
                    summary,
                    state -> files.commitFiles(files.getManifest().withHistory(state)));
            return true;
        });
    }

    void markProven() throws IOException {
        runUpdate((history, _, committer) -> history.markProven(getIndex(), committer));
    }

    long getIndex() {
        return files.getManifest().getIndex();
    }

    CheckpointSummary readSummary() throws IOException {
        return readSummary(files.getManifest());
    }

    private CheckpointSummary readSummary(Manifest manifest) throws IOException {
        requireSameStore(manifest);
        return reader.readSummary(Objects.requireNonNull(manifest.checkpoint()).metadata());
    }

    private void requireSameStore(Manifest manifest) throws IOException {
        if (manifest.storeNumber() != storeNumber) {
            throw new IOException("a copy has replaced the store of partition " + manifest.partition());
        }
    }
}
