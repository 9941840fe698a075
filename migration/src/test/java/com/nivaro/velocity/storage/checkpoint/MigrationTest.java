package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.nivaro.velocity.migration.StoreMigrator;
import com.nivaro.velocity.migration.V010Manifest;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores in the format of release 0.1.0. {@code ReleasedDataTest} opens the data that the release itself wrote. */
class MigrationTest {
    private static final int RECORD_COUNT = 5_000;
    private static final int LAST_INDEX = 4;

    @TempDir
    Path directory;

    /** Migrates the store in the given directory, and then waits to be killed. */
    public static void main(String[] arguments) throws Exception {
        try (var _ = new StoreFixture(Path.of(arguments[0]), 0)) {
            Thread.sleep(Duration.ofMinutes(1));
        }
    }

    @Test
    void convertsEveryRecordAndScansEventsByOffset() throws Exception {
        V010StoreWriter.writePartition(directory.resolve("partition-0"), RECORD_COUNT, LAST_INDEX);

        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            assertMigrated(fixture);
            assertThat(fixture.scanOffsets(0, Long.MIN_VALUE))
                    .hasSize(LAST_INDEX * RECORD_COUNT)
                    .isSorted();
            fixture.writeCheckpointsThrough(LAST_INDEX + 1);
            fixture.reopenStore();
            fixture.assertStateAt(LAST_INDEX + 1);
        }
    }

    @Test
    void expiresTheOutcomeOfAGuardedAppendWithItsEvent() throws Exception {
        byte[] eventKey = StoreFixture.createKey(1, 0);
        byte[] keyedOutcome = createOutcome(new byte[] {0, 0, 1 << 2, 'k', 1 << 2, 'c', 0}, 1);
        List<Map.Entry<byte[], byte[]>> records = List.of(
                Map.entry(RecordKeys.createFeedKey(0, 0), createGuardedOutcome(0, 1)),
                Map.entry(RecordKeys.createFeedKey(0, 1), createGuardedOutcome(0, 2)),
                Map.entry(RecordKeys.createFeedKey(0, 2), keyedOutcome),
                Map.entry(RecordKeys.createOutcomeKey(new byte[] {1 << 2, 'k'}, 0, 2), keyedOutcome),
                Map.entry(RecordKeys.createBindingKey(new byte[] {1 << 2, 'k'}, 0, 2), new byte[] {1, 2}),
                Map.entry(RecordKeys.createFeedKey(1, 0), createGuardedOutcome(1, 1)));
        V010StoreWriter.writePartition(directory.resolve("partition-0"), 1, 1, records);
        // The latest time that the event of the first outcome can have.
        long maxEventTime = 1 + Limits.MAX_FUTURE_MILLIS;

        try (var fixture = new StoreFixture(directory, 1)) {
            expireFirstStream(fixture, maxEventTime, false);
            assertThat(fixture.store.readRecords(List.of(eventKey))).containsOnlyNulls();
            assertDeletedCount(fixture, records, 0);

            expireFirstStream(fixture, maxEventTime, true);
            assertDeletedCount(fixture, records, 1);

            expireFirstStream(fixture, maxEventTime + 1000, true);
            fixture.reopenStore();
            fixture.store.getVerifier().verifyChecksums();
            assertDeletedCount(fixture, records, 2);
        }
    }

    @Test
    void refusesToStartWithoutEnoughDiskSpaceAndLosesNothing() throws Exception {
        Path root = directory.resolve("partition-0");
        V010StoreWriter.writePartition(root, RECORD_COUNT, LAST_INDEX);
        var migrator = new StoreMigrator(_ -> 1L << 20);

        assertThatIOException()
                .isThrownBy(
                        () -> migrator.migrateOwnStore(0, new PartitionPaths(root), CheckpointOptions.createUnpaced(1)))
                .isNotInstanceOf(DamagedStoreException.class)
                .withMessageContaining("needs 2 MiB of free disk, but there are 1 MiB");

        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            assertMigrated(fixture);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\d+\\.sst", "records-4\\.sst", "CURRENT"})
    void setsADamagedStoreAsideInsteadOfConvertingPartOfIt(String nameRegex) throws Exception {
        Path root = directory.resolve("partition-0");
        V010StoreWriter.writePartition(root, RECORD_COUNT, LAST_INDEX);
        Path file = StoreFixture.findFiles(root, nameRegex).getFirst();
        StoreFixture.flipByte(file, Files.size(file) / 3);

        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            assertThat(fixture.store.wasDamaged()).isTrue();
            assertThat(directory.resolve("partition-0.damaged")).isNotEmptyDirectory();
        }
    }

    @Test
    void convertsTheRecordsAndReportsDamageIfOnlyAWindowSegmentIsDamaged() throws Exception {
        Path root = directory.resolve("partition-0");
        V010StoreWriter.writePartition(root, RECORD_COUNT, LAST_INDEX);
        Path file = StoreFixture.findFiles(root, "window-3").getFirst();
        StoreFixture.flipByte(file, Files.size(file) / 3);

        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            assertThat(fixture.tryReplayWindows()).isFalse();
            assertThat(fixture.store.hasDamage()).isTrue();
            assertThat(fixture.store.readRecords(List.of(StoreFixture.createKey(1, 0))))
                    .doesNotContainNull();
        }
    }

    /** Kills a process as soon as each file appears that marks a step, and each time continues with what is left. */
    @Test
    @Tag("extended")
    void losesNothingToAKillAtAnyStep() throws Exception {
        int recordCount = 100_000;
        Path root = directory.resolve("partition-0");
        V010StoreWriter.writePartition(root, recordCount, LAST_INDEX);
        List<Callable<Boolean>> steps = new ArrayList<>();
        steps.add(() -> !Files.exists(root.resolve("store-1/records-4.sst")));
        for (String regex : List.of("sort/CURRENT", "sort/.*\\.sst", "segment-.*", "index-.*", "window-.*")) {
            steps.add(() -> hasFile(root.resolve("store-2").toFile(), "", regex));
        }
        steps.add(() -> Files.exists(root.resolve("manifest.tmp")) || V010Manifest.findIn(root, 0) == null);
        steps.add(() -> !Files.exists(root.resolve("store-1/records/CURRENT")));
        for (Callable<Boolean> hasReachedStep : steps) {
            Process process = StoreFixture.createProcess(MigrationTest.class, directory)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try {
                while (!hasReachedStep.call()) {
                    assertThat(process.isAlive()).isTrue();
                }
            } finally {
                process.destroyForcibly().waitFor();
            }
            Path copy = Files.createTempDirectory(directory, "copy");
            copyTree(root, copy.resolve("partition-0"));
            try (var fixture = new StoreFixture(copy, recordCount)) {
                assertMigrated(fixture);
                assertThat(fixture.getCounter("stored_record_count")).isEqualTo(LAST_INDEX * recordCount + 1);
            }
            Directories.deleteRecursively(copy);
        }
    }

    private static byte[] createGuardedOutcome(int streamId, long logTime) {
        return createOutcome(
                DecisionBody.forAppend(TestRecords.createEventKey(streamId, "e"), 0, new byte[0])
                        .array(),
                logTime);
    }

    private static byte[] createOutcome(byte[] body, long logTime) {
        // The version, the epoch and the offset precede the time.
        ByteWriter outcome = new ByteWriter().writeByte(2).writeVarLong(1).writeVarLong(1 << 24);
        return outcome.writeVarLong(logTime)
                .writeInt(body.length)
                .writeBytes(body)
                .toByteArray();
    }

    private static void expireFirstStream(StoreFixture fixture, long expiredTime, boolean allowsRewrites)
            throws IOException {
        var streams = List.of(new RecordExpiry.Stream(1000, expiredTime));
        fixture.writeRecords(new RecordExpiry(expiredTime + 1000, 0, 0, streams, Set.of(), allowsRewrites), _ -> {});
        fixture.runMaintenance();
    }

    /** Checks that the first {@code deletedCount} records are absent, and that the others are unchanged. */
    private static void assertDeletedCount(
            StoreFixture fixture, List<Map.Entry<byte[], byte[]>> records, int deletedCount) throws IOException {
        for (int index = 0; index < records.size(); index++) {
            assertThat(fixture.store
                            .readRecords(List.of(records.get(index).getKey()))
                            .getFirst())
                    .as("record %s", index)
                    .isEqualTo(index < deletedCount ? null : records.get(index).getValue());
        }
    }

    private static void assertMigrated(StoreFixture fixture) throws IOException {
        assertThat(fixture.store.wasDamaged()).isFalse();
        fixture.assertStateAt(LAST_INDEX);
        fixture.store.getVerifier().verifyChecksums();
        assertThat(fixture.findFiles("records|sort|.*\\.sst")).isEmpty();
    }

    /** Uses {@link File}, which tolerates concurrent deletions. */
    private static boolean hasFile(File parent, String prefix, String regex) {
        return Stream.ofNullable(parent.listFiles())
                .flatMap(Arrays::stream)
                .anyMatch(child -> (prefix + child.getName()).matches(regex)
                        || hasFile(child, prefix + child.getName() + "/", regex));
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
