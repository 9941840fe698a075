package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;

/** Finds, records and clears damage of a partition's store. Thread-safe. */
public final class StoreVerifier {
    private final PartitionPaths paths;
    private final CommittedFiles files;
    private final StoreSnapshots snapshots;
    private final DamageRecord damageRecord;

    StoreVerifier(PartitionPaths paths, CommittedFiles files, StoreSnapshots snapshots, DamageRecord damageRecord) {
        this.paths = paths;
        this.files = files;
        this.snapshots = snapshots;
        this.damageRecord = damageRecord;
    }

    /** Reads every file in full and decodes its records, without pacing, and records any damage. */
    public void verifyChecksums() throws IOException {
        try {
            verifyFiles(new Pacer(Long.MAX_VALUE), true);
        } catch (DamagedStoreException damage) {
            damageRecord.recordDamage(damage);
            throw damage;
        }
    }

    /**
     * Reads every file of the last checkpoint, and delays neither lookups nor later checkpoints. It does not record
     * damage of their content.
     *
     * @throws DamagedStoreException if a file is missing, unreadable or fails a checksum
     */
    public void verifyFiles(Pacer pacer) throws IOException {
        verifyFiles(pacer, false);
    }

    private void verifyFiles(Pacer pacer, boolean verifiesRecords) throws IOException {
        CheckpointSnapshot snapshot = snapshots.createSnapshot(0);
        if (snapshot == null) {
            return;
        }
        try {
            FileVerifier.verifyChunks(paths.root().resolve(Manifest.FILE_NAME), pacer);
            FileVerifier.verifyFiles(snapshot.directory(), files.getManifest().partition(), _ -> true, pacer);
            if (verifiesRecords) {
                Manifest.readFrom(snapshot.directory(), files.getManifest().partition())
                        .history()
                        .verifyRecords(snapshot.directory(), pacer);
            }
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(snapshot.directory(), failure);
        } finally {
            snapshots.discardSnapshot(snapshot);
        }
    }

    /** Records damage that a scrub has found. */
    public void reportDamage(DamagedStoreException damage) {
        damageRecord.recordDamage(damage);
    }

    /**
     * Clears damage that only device errors have shown, if every file now verifies. Returns whether it has done so.
     *
     * @throws DamagedStoreException as {@link #verifyFiles} does
     */
    public boolean tryClearDeviceErrors(Pacer pacer) throws IOException {
        StoreDirectory current = files.findDirectory();
        return current != null
                && damageRecord.tryClearDeviceErrors(() -> verifyFiles(pacer), current.history()::clearFilterFailures);
    }
}
