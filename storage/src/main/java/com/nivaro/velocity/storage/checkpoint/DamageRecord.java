package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a partition's store is known to be damaged, in memory and as a marker file. Thread-safe. */
final class DamageRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageRecord.class);

    private final int partition;
    private final PartitionPaths paths;

    /** Guards the following two fields, and changes of {@link #hasDamage}. */
    private final Object damageLock = new Object();

    private long damageReportCount;

    /** Whether any of the damage is more than a device error, so that only a copy can clear it. */
    private boolean hasCorruption;

    private volatile boolean hasDamage;

    /** Reads all files of the store, and throws if any is damaged. */
    interface Verification {
        void verifyFiles() throws IOException;
    }

    DamageRecord(int partition, PartitionPaths paths) {
        this.partition = partition;
        this.paths = paths;
    }

    boolean hasDamage() {
        return hasDamage;
    }

    void recordDamage(DamagedStoreException damage) {
        if (!hasDamage) {
            LOGGER.error("partition {} needs a copy from another replica: {}", partition, damage.getMessage());
        }
        synchronized (damageLock) {
            hasDamage = true;
            hasCorruption |= IoErrorKind.classifyFailure(damage) != IoErrorKind.DEVICE_ERROR;
            damageReportCount++;
        }
        try {
            Files.write(paths.getDamageMarker(), new byte[0]);
            Directories.syncPath(paths.root());
        } catch (IOException failure) {
            damage.addSuppressed(failure);
        }
    }

    /** Deletes the marker of an earlier process if {@code verification} passes. A device may have recovered, and release 0.2.0 also wrote it for intact files. */
    void verifyMarker(Verification verification) {
        if (hasDamage || !Files.exists(paths.getDamageMarker())) {
            return;
        }
        try {
            verification.verifyFiles();
            Files.delete(paths.getDamageMarker());
        } catch (IOException failure) {
            LOGGER.warn("{} remains: {}", paths.getDamageMarker(), failure.toString());
            hasDamage = true;
        }
    }

    /** Runs {@code onClear} and returns true if only device errors were reported, and none while {@code verification} passed. */
    boolean tryClearDeviceErrors(Verification verification, Runnable onClear) throws IOException {
        long startReportCount;
        synchronized (damageLock) {
            if (!hasDamage || hasCorruption) {
                return false;
            }
            startReportCount = damageReportCount;
        }
        verification.verifyFiles();
        synchronized (damageLock) {
            if (!hasDamage || damageReportCount != startReportCount) {
                return false;
            }
            Files.deleteIfExists(paths.getDamageMarker());
            onClear.run();
            hasDamage = false;
            return true;
        }
    }

    /** Follows the replacement of all files by a copy. The caller deletes the marker. */
    void clearDamage() {
        synchronized (damageLock) {
            hasDamage = false;
            hasCorruption = false;
        }
    }
}
