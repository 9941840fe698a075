package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies random operations to an index and to a map, and compares every candidate list. */
final class RunIndexModelTest {
    private final Map<Long, List<Long>> addressesByFingerprint = new HashMap<>();
    private final List<Long> fingerprints = new ArrayList<>();
    private SplittableRandom random;
    private IndexFixture fixture;
    private long address;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 6})
    void listsEveryLiveAddressNewestFirst(long seed) throws IOException {
        random = new SplittableRandom(seed);
        var cache = new FilterCache(seed % 2 == 0 ? 0 : Long.MAX_VALUE);
        try (var opened = new IndexFixture(directory, seed, cache, new MergePolicy(seed % 3 == 0 ? 3000 : 20_000))) {
            fixture = opened;
            for (int step = 0; step < 90; step++) {
                runOperation(seed);
                checkKeys(12);
            }
            fixture.mergeAll();
            fixture.loadFilters();
            checkKeys(1000);
            fixture.verifyFiles();
            fixture.deleteUnusedFiles();
            assertThat(Directories.listChildren(directory))
                    .extracting(file -> file.getFileName().toString())
                    .containsExactlyElementsOf(
                            fixture.index.getState().listFiles().keySet());
        }
        assertThat(cache.getLoadedBytes()).isZero();
    }

    private void runOperation(long seed) throws IOException {
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> fixture.tryMergeStep();
            case 3 -> {
                IndexChange change = fixture.prepareMerge();
                addRun(seed);
                deleteSegment();
                if (change != null && random.nextInt(3) == 0) {
                    change.close();
                } else if (change != null) {
                    fixture.commitChange(change);
                }
            }
            case 4 -> deleteSegment();
            case 5 -> fixture.reopenIndex();
            case 6 -> {
                fixture.cache.setBudgetBytes(random.nextLong(1L << random.nextInt(20)));
                fixture.loadFilters();
            }
            default -> addRun(seed);
        }
    }

    private void deleteSegment() throws IOException {
        long openSegmentId = address >>> AddressTable.SEGMENT_SHIFT;
        if (openSegmentId > 0) {
            fixture.deletedSegments.add(random.nextLong(openSegmentId));
            fixture.commitState(fixture.index.getState().dropDeadRuns(fixture.isDeleted));
        }
    }

    private void addRun(long seed) throws IOException {
        int entryCount = 1 + random.nextInt(1 << random.nextInt(15));
        for (int i = 0; i < entryCount; i++) {
            if (random.nextInt(2000) == 0) {
                address = IndexFixture.createAddress((address >>> AddressTable.SEGMENT_SHIFT) + 1, random.nextInt(99));
            }
            address += random.nextInt(4) / 3;
            long fingerprint = chooseFingerprint(seed);
            if (!addressesByFingerprint.containsKey(fingerprint)) {
                fingerprints.add(fingerprint);
            }
            addressesByFingerprint
                    .computeIfAbsent(fingerprint, _ -> new ArrayList<>())
                    .add(address);
            fixture.addEntry(fingerprint, getIdTime(fingerprint), address);
        }
        fixture.commitRun();
    }

    /** Mixes hot keys, updates, the extreme values and, for one seed in four, a dense cluster that no hash gives. */
    private long chooseFingerprint(long seed) {
        return switch (fingerprints.size() < 3 ? -1 : random.nextInt(8)) {
            case 0, 1 -> fingerprints.get(random.nextInt(3));
            case 2 -> fingerprints.get(random.nextInt(fingerprints.size()));
            case 3 -> random.nextBoolean() ? random.nextInt(2) : Fingerprinter.END - 1 - random.nextInt(2);
            case 4 -> seed % 4 == 1 ? Fingerprinter.END / 2 + random.nextInt(-9999, 9999) : createFingerprint();
            default -> createFingerprint();
        };
    }

    private long createFingerprint() {
        return random.nextLong(Fingerprinter.END);
    }

    private static long getIdTime(long fingerprint) {
        return fingerprint % 3 == 0 ? Fingerprinter.NO_ID_TIME : fingerprint % 1_000_003 << fingerprint % 20;
    }

    private void checkKeys(int keyCount) throws IOException {
        var query = new FilterQuery();
        query.reset(fixture.fingerprinter);
        List<Long> liveFingerprints = new ArrayList<>();
        for (int i = 0; i < keyCount && !fingerprints.isEmpty(); i++) {
            long fingerprint = switch (i) {
                case 0 -> fingerprints.getFirst();
                case 1 -> Fingerprinter.END - 1;
                case 2 -> 0;
                case 3 -> createFingerprint();
                default -> fingerprints.get(random.nextInt(fingerprints.size()));
            };
            List<Long> expected = listDistinctLive(
                    addressesByFingerprint.getOrDefault(fingerprint, List.of()).reversed());
            assertThat(listDistinctLive(fixture.listAddresses(fingerprint, getIdTime(fingerprint))))
                    .as("addresses of fingerprint=%s", fingerprint)
                    .isEqualTo(expected);
            if (!expected.isEmpty()) {
                liveFingerprints.add(fingerprint);
                query.addFingerprint(fingerprint, getIdTime(fingerprint));
            }
        }
        boolean[] matches = new boolean[liveFingerprints.size()];
        fixture.index.queryFilters(query, matches);
        assertThat(matches).doesNotContain(false);
    }

    private List<Long> listDistinctLive(List<Long> addresses) {
        return addresses.stream()
                .filter(each -> !fixture.isDeleted.test(each))
                .distinct()
                .toList();
    }
}
