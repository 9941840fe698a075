package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.UndecodableContentException;
import java.io.FilenameFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionStoreTest {
    private static final FilenameFilter INDEX_FILES = (_, name) -> name.startsWith("index-");

    @TempDir
    Path directory;

    @Test
    void keepsStateAcrossRestartsAndMerges() throws IOException {
        try (var fixture = new StoreFixture(directory, 6_000)) {
            fixture.reopenStore();
            assertThat(fixture.store.getCheckpoint()).isNull();
            for (int index : new int[] {1, 2, 3, 11, 12, 25}) {
                fixture.writeCheckpointsThrough(index);
                fixture.runMaintenance();
                fixture.assertStateAt(index);
                fixture.reopenStore();
                assertThat(fixture.store.wasDamaged()).isFalse();
                fixture.assertStateAt(index);
            }
            assertThat(fixture.getCounter("index_run_count")).isLessThan(12);
            assertThat(fixture.findFiles("index-.*")).hasSizeLessThan(12);
            assertThat(fixture.scanOffsets(25L << 24, Long.MIN_VALUE)).hasSize(6_000);
            fixture.loadFilters(1 << 30);
            assertThat(IntStream.range(0, 6_000)).allMatch(i -> fixture.mayContain(StoreFixture.createKey(7, i)));
            assertThat(IntStream.range(0, 100_000)
                            .filter(i -> fixture.mayContain(StoreFixture.createKey(99, i)))
                            .count())
                    .isLessThan(500);
            fixture.closeStorage();
            assertThat(fixture.findFiles("window-.*")).hasSize(StoreFixture.WINDOW_COUNT);
        }
    }

    @Test
    void storesCutWithoutRecordsAndChunksOfAnySize() throws IOException {
        List<byte[]> chunks = List.of(new byte[0], new byte[1 << 20], new byte[] {5});
        byte[] metadata = new byte[3 << 20];
        try (var fixture = new StoreFixture(directory, 0);
                var records = new RecordGeneration(1)) {
            fixture.store.writeCheckpoint(
                    RecoveryPoint.EMPTY, new CheckpointCut(records, chunks, 10, 9, () -> metadata));
            fixture.reopenStore();
            List<byte[]> replayed = new ArrayList<>();
            fixture.store.replayWindowChunks(replayed::add);
            assertThat(replayed).containsExactlyElementsOf(chunks);
            assertThat(fixture.store.getCheckpoint().metadata()).isEqualTo(metadata);
        }
    }

    @Test
    void ignoresCheckpointThatIsNotNewer() throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(2);
            fixture.writeCheckpoint(2);
            fixture.writeCheckpoint(1);
            fixture.assertStateAt(2);
        }
    }

    @Test
    void showsNothingOfFailedCheckpointAndSucceedsOnRetry() throws IOException {
        try (var fixture = new StoreFixture(directory, 40_000)) {
            for (int index = 1; index <= 2; index++) {
                // A non-empty directory under the temporary name makes the last step of the checkpoint fail.
                Path obstacle = fixture.getRoot().resolve("manifest.tmp");
                Files.createDirectories(obstacle.resolve("child"));
                int failingIndex = index;
                assertThatIOException().isThrownBy(() -> fixture.writeCheckpoint(failingIndex));
                assertThat(fixture.getIndex()).isEqualTo(index - 1);
                assertThat(fixture.store.readRecords(List.of(StoreFixture.createKey(index, 0))))
                        .containsOnlyNulls();
                Directories.deleteRecursively(obstacle);
                fixture.writeCheckpoint(index);
            }
            fixture.reopenStore();
            fixture.assertStateAt(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "window-9"})
    void resetsPartitionOnlyWhenItsManifestIsMissingTruncatedOrCorrupt(String nameRegex) throws IOException {
        for (int damageKind = 0; damageKind < 3; damageKind++) {
            try (var fixture = new StoreFixture(directory.resolve("case-" + damageKind), 2_800)) {
                fixture.writeCheckpointsThrough(9);
                fixture.closeStorage();
                Path path = fixture.findFiles(nameRegex).getLast();
                byte[] content = Files.readAllBytes(path);
                switch (damageKind) {
                    case 0 -> Files.delete(path);
                    case 1 -> Files.write(path, Arrays.copyOf(content, content.length - 9));
                    default -> StoreFixture.flipByte(path, content.length - 5);
                }
                fixture.reopenStore();
                if (nameRegex.equals("manifest")) {
                    assertResetAndUsable(fixture);
                } else {
                    assertThat(fixture.tryReplayWindows()).isFalse();
                    assertDamagedAt(fixture, 9);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment-.*", "dictionary-.*", "index-.*"})
    void reportsDamageWhenRecordFileIsMissingOrTruncated(String nameRegex) throws IOException {
        for (boolean isMissing : List.of(false, true)) {
            try (var fixture = new StoreFixture(directory.resolve("case-" + isMissing), 2_800)) {
                fixture.writeRecords(
                        RecordExpiry.NONE,
                        records -> IntStream.range(0, 2_800)
                                .forEach(i -> TestRecords.putRecord(
                                        records,
                                        StoreFixture.createKey(0, i),
                                        TestRecords.createEventValue(0, i + 1))));
                fixture.closeStorage();
                Path path = fixture.findLargestFile(nameRegex);
                byte[] content = Files.readAllBytes(path);
                Files.delete(path);
                if (!isMissing) {
                    Files.write(path, Arrays.copyOf(content, content.length - 9));
                }
                fixture.reopenStore();
                assertDamagedAt(fixture, 1);
                assertThat(fixture.tryReplayWindows()).isFalse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment-.*", "dictionary-.*", "index-.*", "window-.*"})
    void scrubFindsAFlippedBitInEveryKindOfFile(String nameRegex) throws IOException {
        try (var fixture = new StoreFixture(directory, 5_000)) {
            fixture.writeCheckpointsThrough(1);
            var pacer = new Pacer(Long.MAX_VALUE);
            fixture.store.getVerifier().verifyFiles(pacer);
            StoreFixture.flipByte(fixture.findLargestFile(nameRegex), 10);
            assertThatThrownBy(() -> fixture.store.getVerifier().verifyFiles(pacer))
                    .isInstanceOf(DamagedStoreException.class);
        }
    }

    @Test
    void changesNothingIfTheStoreClosesDuringAMerge() throws Exception {
        try (var fixture = new StoreFixture(directory, 5_000);
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            fixture.writeCheckpointsThrough(8);
            int fileCount = fixture.findFiles("index-.*").size();
            Future<Boolean> merge = thread.submit(fixture.store::tryRunMaintenance);
            while (!merge.isDone()
                    && fixture.getRoot().resolve("store-1").toFile().list(INDEX_FILES).length == fileCount) {
                Thread.onSpinWait();
            }
            fixture.store.close();
            assertThat(catchThrowable(merge::get))
                    .satisfiesAnyOf(
                            failure -> assertThat(failure).isNull(),
                            failure -> assertThat(failure).hasMessageContaining("is closed"));
            fixture.reopenStore();
            assertThat(fixture.store.wasDamaged()).isFalse();
            fixture.assertStateAt(8);
        }
    }

    @Test
    void findsEveryKeyWithAnyFilterBudgetAndReadsNoRecordFileAtStart() throws IOException {
        try (var fixture = new StoreFixture(directory, 50_000)) {
            fixture.writeCheckpointsThrough(2);
            fixture.reopenStore();
            assertThat(fixture.getCounter("filter_bytes")).isZero();
            assertThat(fixture.getCounter("dictionary_memory_bytes")).isZero();
            for (long budgetBytes : new long[] {0, 1 << 30, 40_000, 0}) {
                fixture.loadFilters(budgetBytes);
                assertThat(fixture.getCounter("filter_bytes")).isLessThanOrEqualTo(budgetBytes);
                assertThat(IntStream.range(0, 50_000)).allMatch(i -> fixture.mayContain(StoreFixture.createKey(1, i)));
                fixture.assertStateAt(2);
            }
        }
    }

    @Test
    void keepsItsContentWhenTheCommitOfAMergeFails() throws IOException {
        try (var fixture = new StoreFixture(directory, 100)) {
            fixture.writeCheckpointsThrough(20);
            Path obstacle = fixture.getRoot().resolve("manifest.tmp");
            Files.createDirectories(obstacle.resolve("child"));
            assertThatIOException().isThrownBy(fixture::runMaintenance);
            fixture.assertStateAt(20);
            Directories.deleteRecursively(obstacle);
            assertThat(fixture.store.tryRunMaintenance()).isTrue();
            fixture.reopenStore();
            fixture.assertStateAt(20);
        }
    }

    @Test
    void recordsDamageFoundByLookupForNextOpen() throws IOException {
        try (var fixture = new StoreFixture(directory, 20_000)) {
            fixture.writeCheckpointsThrough(1);
            StoreFixture.flipByte(fixture.findLargestFile("segment-.*"), 200_000);
            fixture.reopenStore();
            assertThat(fixture.store.wasDamaged()).isFalse();
            List<byte[]> keys = IntStream.range(0, 20_000)
                    .mapToObj(i -> StoreFixture.createKey(1, i))
                    .toList();
            assertThatThrownBy(() -> fixture.store.readRecords(keys)).isInstanceOf(DamagedStoreException.class);
            fixture.reopenStore();
            assertDamagedAt(fixture, 1);
            assertThat(fixture.store.readRecords(keys.subList(0, 10))).doesNotContainNull();
        }
    }

    @Test
    void recordsDamageFoundByMergeForNextOpen() throws IOException {
        try (var fixture = new StoreFixture(directory, 5_000)) {
            fixture.writeCheckpointsThrough(1);
            Path index = fixture.findLargestFile("index-.*");
            StoreFixture.flipByte(index, Files.size(index) - 100);
            fixture.writeCheckpointsThrough(20);
            assertThatThrownBy(fixture::runMaintenance).isInstanceOf(DamagedStoreException.class);
            fixture.reopenStore();
            assertDamagedAt(fixture, 20);
        }
    }

    @Test
    void refusesNewerFormatWithoutResetting() throws IOException {
        try (var fixture = new StoreFixture(directory, 1)) {
            fixture.writeCheckpointsThrough(1);
            ChunkFile.writeChunks(
                    fixture.getRoot().resolve("manifest"),
                    List.of(new ByteWriter().writeInt(3).toByteArray()),
                    new Pacer(1 << 30));
            assertThatIOException().isThrownBy(fixture::reopenStore).withMessageContaining("format version 3");
            assertThat(fixture.findFiles("window-1")).hasSize(1);
        }
    }

    @Test
    void reportsNoDamageWhenAScanRefusesIntactRecords() throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(1);
            assertThatThrownBy(() -> fixture.scanEvents(0, 0, _ -> {
                        throw new MalformedDataException("a defect of the consumer");
                    }))
                    .isInstanceOf(UndecodableContentException.class);
            assertThat(fixture.store.hasDamage()).isFalse();
        }
    }

    @Test
    void keepsTheFilesOfEveryResetAndTakesThemBackOnceTheyAreReadable() throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(3);
            for (int resetCount = 0; resetCount < 2; resetCount++) {
                StoreFixture.flipByte(fixture.getRoot().resolve("manifest"), 6);
                fixture.reopenStore();
                assertThat(fixture.store.wasDamaged()).isTrue();
            }
            StoreFixture.flipByte(directory.resolve("partition-0.damaged/manifest"), 6);
            Files.createFile(directory.resolve("partition-0.damaged/damaged"));

            fixture.reopenStore();
            fixture.reopenQuarantinedStore();

            fixture.assertStateAt(3);
            assertThat(fixture.store.hasDamage()).isFalse();
        }
    }

    private static void assertDamagedAt(StoreFixture fixture, long expectedIndex) {
        assertThat(fixture.store.hasDamage()).isTrue();
        assertThat(fixture.getIndex()).isEqualTo(expectedIndex);
    }

    private static void assertResetAndUsable(StoreFixture fixture) throws IOException {
        assertThat(fixture.store.wasDamaged()).isTrue();
        assertThat(fixture.store.getCheckpoint()).isNull();
        assertThat(fixture.getRoot().resolveSibling("partition-0.damaged")).isNotEmptyDirectory();
        fixture.writeCheckpointsThrough(1);
        fixture.assertStateAt(1);
    }
}
