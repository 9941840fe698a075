package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stream with a retention of 3 checkpoints, each of which has a segment and an index run of over 1 MiB. */
class FileReuseTest {
    private static final long CHECKPOINT_MILLIS = 1000;
    private static final long RETENTION_MILLIS = 3 * CHECKPOINT_MILLIS;
    private static final int EVENT_COUNT = 160_000;

    @TempDir
    private Path directory;

    @Test
    void overwritesExpiredFilesAndLeavesNothingOfThem() throws IOException {
        try (var fixture = new StoreFixture(directory, 0)) {
            fixture.getStorage().updateSpareFiles(Long.MAX_VALUE);
            for (int checkpoint = 1; checkpoint <= 4; checkpoint++) {
                writeEvents(fixture, checkpoint, EVENT_COUNT);
            }
            Set<Object> spareKeys = listFileKeys(Directories.listChildren(directory.resolve("trash")));

            writeEvents(fixture, 5, EVENT_COUNT * 9 / 10);

            assertThat(listFileKeys(fixture.findFiles("segment-.*"))).containsAnyElementsOf(spareKeys);
            assertThat(listFileKeys(fixture.findFiles("index-.*"))).containsAnyElementsOf(spareKeys);
            long committedBytes = fixture.getCounter("stored_events_bytes");
            assertThat(sumFileBytes(fixture.findFiles("segment-.*"))).isGreaterThan(committedBytes);
            assertThat(sumFileBytes(fixture.findFiles("index-.*"))).isEqualTo(fixture.getCounter("stored_index_bytes"));

            fixture.reopenStore();
            writeEvents(fixture, 5, 0);

            assertThat(sumFileBytes(fixture.findFiles("segment-.*"))).isLessThanOrEqualTo(committedBytes);
            for (int checkpoint = 3; checkpoint <= 5; checkpoint++) {
                for (int index = 0; index < EVENT_COUNT * 9 / 10; index += 4999) {
                    assertThat(fixture.store.readRecords(List.of(createKey(checkpoint, index))))
                            .containsExactly(createValue(checkpoint, index));
                }
            }
            assertThat(fixture.store.readRecords(List.of(createKey(1, 0)))).containsOnlyNulls();
        }
    }

    private static void writeEvents(StoreFixture fixture, int checkpoint, int eventCount) throws IOException {
        long time = checkpoint * CHECKPOINT_MILLIS;
        var stream = new RecordExpiry.Stream(RETENTION_MILLIS, time - RETENTION_MILLIS);
        fixture.writeRecords(new RecordExpiry(time, 0, 0, List.of(stream)), records -> {
            for (int index = 0; index < eventCount; index++) {
                TestRecords.putRecord(records, createKey(checkpoint, index), createValue(checkpoint, index));
            }
        });
    }

    private static byte[] createKey(int checkpoint, int index) {
        var random = new SplittableRandom((long) checkpoint << Integer.SIZE | index);
        return TestRecords.createEventKey(0, new UUID(random.nextLong(), random.nextLong()).toString());
    }

    private static byte[] createValue(int checkpoint, int index) {
        return TestRecords.createEventValue(checkpoint * CHECKPOINT_MILLIS, (long) checkpoint * EVENT_COUNT + index);
    }

    private static Set<Object> listFileKeys(List<Path> files) throws IOException {
        Set<Object> keys = new HashSet<>();
        for (Path file : files) {
            if (file.toFile().length() >= 1 << 20) {
                keys.add(Files.getAttribute(file, "fileKey"));
            }
        }
        return keys;
    }

    private static long sumFileBytes(List<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }
}
