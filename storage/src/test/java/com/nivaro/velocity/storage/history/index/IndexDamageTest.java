package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IndexDamageTest {
    private static final int KEY_COUNT = 1500;

    @TempDir
    Path directory;

    @Test
    void findsAFlippedBitInEveryPageAndGivesNoWrongAnswer() throws IOException {
        var random = new SplittableRandom(1);
        try (var fixture = createFixture()) {
            for (Path file : Directories.listChildren(directory)) {
                byte[] intact = Files.readAllBytes(file);
                for (int offset = 0; offset < intact.length; offset += PageFile.PAGE_BYTES) {
                    byte[] damaged = intact.clone();
                    damaged[offset + random.nextInt(PageFile.PAGE_BYTES)] ^= (byte) (1 << random.nextInt(8));
                    Files.write(file, damaged);
                    assertDamageIsFound(fixture, file);
                }
                Files.write(file, intact);
            }
            fixture.verifyFiles();
        }
    }

    @Test
    void findsAPageOfAnotherPositionOrFile() throws IOException {
        try (var fixture = createFixture()) {
            List<Path> files = Directories.listChildren(directory);
            byte[] main = Files.readAllBytes(files.getFirst());
            byte[] history = Files.readAllBytes(files.getLast());
            System.arraycopy(main, 0, history, 0, PageFile.PAGE_BYTES);
            Files.write(files.getLast(), history);
            assertDamageIsFound(fixture, files.getLast());
            System.arraycopy(main, PageFile.PAGE_BYTES, main, 2 * PageFile.PAGE_BYTES, PageFile.PAGE_BYTES);
            Files.write(files.getFirst(), main);
            assertDamageIsFound(fixture, files.getFirst());
        }
    }

    @Test
    void ignoresBytesAfterTheCommittedLength() throws IOException {
        try (var fixture = createFixture()) {
            for (Path file : Directories.listChildren(directory)) {
                Files.write(file, new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
            }
            fixture.reopenIndex();
            fixture.verifyFiles();
            assertThat(countFailedLookups(fixture)).isZero();
        }
    }

    @Test
    void refusesToOpenAShortOrMissingFile() throws IOException {
        try (var fixture = createFixture()) {
            Path file = Directories.listChildren(directory).getLast();
            Files.write(file, new byte[100]);
            assertThat(countFailedLookups(fixture)).isPositive();
            assertThatThrownBy(fixture::reopenIndex)
                    .isInstanceOf(DamagedStoreException.class)
                    .hasMessageContaining("fewer than");
            Files.delete(file);
            assertThatThrownBy(fixture::reopenIndex)
                    .isInstanceOf(DamagedStoreException.class)
                    .hasMessageContaining("is missing");
            RunIndex.verifyFiles(
                    directory, fixture.index.getState(), name -> !file.endsWith(name), IndexFixture.UNLIMITED);
        }
    }

    @Test
    void failsAMergeOfADamagedRun() throws IOException {
        try (var fixture = createFixture()) {
            Path file = Directories.listChildren(directory).getLast();
            Files.write(file, new byte[(int) Files.size(file)]);
            fixture.addRun(KEY_COUNT, KEY_COUNT);
            fixture.cache.setBudgetBytes(0);
            assertThatThrownBy(() -> fixture.mergeAll()).isInstanceOf(DamagedStoreException.class);
            assertThat(fixture.index.getState().countRuns()).isEqualTo(2);
        }
    }

    /** Returns an index whose keys each have the addresses 1 and 0. */
    private IndexFixture createFixture() throws IOException {
        var fixture = new IndexFixture(directory, Long.MAX_VALUE);
        for (int i = 0; i < 2 * KEY_COUNT; i++) {
            fixture.addEntry(IndexFixture.createFingerprint(i / 2), Fingerprinter.NO_ID_TIME, i % 2);
        }
        fixture.commitRun();
        return fixture;
    }

    private static void assertDamageIsFound(IndexFixture fixture, Path file) throws IOException {
        assertThatThrownBy(fixture::verifyFiles)
                .isInstanceOf(DamagedStoreException.class)
                .hasMessageContaining(file.toString());
        fixture.reopenIndex();
        fixture.loadFilters();
        assertThat(countFailedLookups(fixture) > 0 || fixture.index.getFilterFailure() != null)
                .isTrue();
    }

    private static int countFailedLookups(IndexFixture fixture) throws IOException {
        int failureCount = 0;
        for (int number = 0; number < KEY_COUNT; number += 10) {
            try {
                assertThat(fixture.listAddresses(IndexFixture.createFingerprint(number), Fingerprinter.NO_ID_TIME))
                        .containsExactly(1L, 0L);
            } catch (DamagedStoreException damage) {
                failureCount++;
            }
        }
        return failureCount;
    }
}
