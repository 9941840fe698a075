package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordExpiry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KeyStateCacheTest {
    private static final byte[] KEY = TestRecords.createStateKey("card");
    private static final int VERSION_COUNT = 50;

    @TempDir
    Path directory;

    @Test
    void readsTheDiskOncePerCheckpointForARepeatedKey() throws IOException {
        try (var fixture = new StoreFixture(directory, 0)) {
            for (int version = 1; version <= 2; version++) {
                writeVersion(fixture, version);
                assertThat(readVersion(fixture)).isEqualTo(version);
                long readCount = fixture.getCounter("record_read_count");
                assertThat(readCount).isPositive();
                assertThat(readVersion(fixture)).isEqualTo(version);
                assertThat(fixture.getCounter("record_read_count")).isEqualTo(readCount);
            }
        }
    }

    @Test
    void returnsEachValueOfABatchWithMoreKeysThanSlots() throws IOException {
        List<byte[]> keys = IntStream.range(0, 4000)
                .mapToObj(number -> TestRecords.createStateKey("card-" + number))
                .toList();
        byte[][] expected = new byte[keys.size()][];
        try (var fixture = new StoreFixture(directory, 0)) {
            fixture.writeRecords(RecordExpiry.NONE, records -> {
                for (int index = 0; index < expected.length; index++) {
                    if (index % 3 != 0) {
                        expected[index] = TestRecords.createStateValue(index);
                        TestRecords.putRecord(records, keys.get(index), expected[index]);
                    }
                }
            });
            assertThat(fixture.store.readRecords(keys)).containsExactly(expected);
            assertThat(fixture.store.readRecords(keys)).containsExactly(expected);
        }
    }

    @Test
    void neverReturnsAValueThatACompletedCheckpointHasReplaced() throws Exception {
        var committedVersion = new AtomicLong(1);
        try (var fixture = new StoreFixture(directory, 0);
                ExecutorService pool = Executors.newSingleThreadExecutor()) {
            writeVersion(fixture, 1);
            Future<?> reader = pool.submit(() -> {
                for (long minVersion; (minVersion = committedVersion.get()) <= VERSION_COUNT; ) {
                    assertThat(readVersion(fixture)).isGreaterThanOrEqualTo(minVersion);
                }
                return null;
            });
            try {
                for (int version = 2; version <= VERSION_COUNT; version++) {
                    writeVersion(fixture, version);
                    committedVersion.set(version);
                    assertThat(readVersion(fixture)).isEqualTo(version);
                }
            } finally {
                committedVersion.set(Long.MAX_VALUE);
            }
            reader.get();
        }
    }

    private static void writeVersion(StoreFixture fixture, long version) throws IOException {
        fixture.writeRecords(
                RecordExpiry.NONE,
                records -> TestRecords.putRecord(records, KEY, TestRecords.createStateValue(version)));
    }

    private static long readVersion(StoreFixture fixture) throws IOException {
        return TestRecords.readStateNumber(
                fixture.store.readRecords(List.of(KEY)).getFirst());
    }
}
