package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorePurgeTest {
    private static final int RECORD_COUNT = 20_000;

    @TempDir
    Path directory;

    @Test
    void deletesExpiredRecordsFromTheDiskAndTheFilter() throws IOException {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(5);
            long sizeBefore = getRecordBytes(fixture);
            fixture.store.purgeRecords(new IndexExpiry(4, null));
            assertThat(getRecordBytes(fixture)).isLessThan(sizeBefore / 4);
            assertThat(fixture.mayContain(StoreFixture.createKey(4, 0))).isFalse();
            assertStoredIndexes(fixture, 5, 5);
            fixture.reopenStore();
            assertStoredIndexes(fixture, 5, 5);
            assertThat(fixture.store.isPurgeDue(new IndexExpiry(4, null))).isFalse();
            assertThat(fixture.store.isPurgeDue(new IndexExpiry(5, null))).isTrue();
            fixture.store.purgeRecords(new IndexExpiry(5, null));
            fixture.writeCheckpointsThrough(6);
            fixture.reopenStore();
            assertStoredIndexes(fixture, 6, 6);
        }
    }

    @Test
    void keepsTheCheckpointsThatAreWrittenDuringAPurge() throws IOException {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(2);
            fixture.store.purgeRecords(new IndexExpiry(1, () -> {
                fixture.writeCheckpointsThrough(5);
                return null;
            }));
            fixture.writeCheckpointsThrough(6);
            fixture.reopenStore();
            assertStoredIndexes(fixture, 2, 6);
            assertThat(fixture.findFiles("(store|purge)-.*")).hasSize(1);
        }
    }

    @Test
    void isDueAfterTheRetentionIsShortenedDuringAPurge() throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(2);
            fixture.store.purgeRecords(new IndexExpiry(1, () -> {
                fixture.writeCheckpoint(3, IndexExpiry.createShortened(3));
                return null;
            }));
            fixture.reopenStore();
            assertThat(fixture.store.isPurgeDue(new IndexExpiry(0, null))).isTrue();
            fixture.store.purgeRecords(new IndexExpiry(2, null));
            assertThat(fixture.store.isPurgeDue(new IndexExpiry(2, null))).isFalse();
        }
    }

    @Test
    void changesNothingIfTheStoreClosesDuringAPurge() throws IOException {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(2);
            fixture.store.purgeRecords(new IndexExpiry(1, () -> {
                fixture.store.close();
                return null;
            }));
            fixture.reopenStore();
            fixture.assertStateAt(2);
        }
    }

    @Test
    void reportsADamagedBlockInsteadOfCopyingPartOfTheStore() throws IOException {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(2);
            StoreFixture.flipByte(fixture.findFiles(".*[.]sst").getLast(), 100_000);
            assertThatThrownBy(() -> fixture.store.purgeRecords(new IndexExpiry(1, null)))
                    .isInstanceOf(DamagedStoreException.class);
        }
    }

    private static void assertStoredIndexes(StoreFixture fixture, long firstIndex, long lastIndex) throws IOException {
        assertThat(fixture.store.wasDamaged()).isFalse();
        fixture.assertStateAt(firstIndex, lastIndex);
    }

    private static long getRecordBytes(StoreFixture fixture) throws IOException {
        return fixture.findFiles(".*[.]sst").stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }
}
