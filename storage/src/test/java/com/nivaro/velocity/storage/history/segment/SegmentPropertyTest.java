package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the store with a model, for random schemas, checkpoint sizes, bounds, restarts and abandoned appends. */
class SegmentPropertyTest {
    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("segment.seedCount", 11));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void returnsExactlyTheBytesThatWerePut(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(~seed);
        RandomRecords source = new RandomRecords(seed);
        var options = new SegmentOptions(
                1 << random.nextInt(12), random.nextBoolean() ? 420_000 : 1 << 30, 1 << random.nextInt(5));
        List<TestRecord> appended = new ArrayList<>();
        try (var fixture = new SegmentFixture(directory, options)) {
            for (int checkpoint = 0; checkpoint < 8; checkpoint++) {
                List<TestRecord> records =
                        source.createRecords(checkpoint == 4 ? 3000 : random.nextInt(1 << random.nextInt(10)));
                changeStore(fixture, random, new RandomRecords(seed).createRecords(random.nextInt(3000)));
                fixture.appendRecords(records);
                appended.addAll(records);
            }
            if (random.nextBoolean()) {
                fixture.reopenStore();
            }
            fixture.assertValues(Integer.getInteger("segment.lookupCount", 400));
            assertThat(countRecords(fixture.scanSegments())).isEqualTo(countRecords(appended));
            assertThat(fixture.store.getState().segments().stream()
                            .mapToLong(Segment::recordCount)
                            .sum())
                    .isEqualTo(appended.size());
            assertScansAndLists(fixture, source.firstVersions, random);
            SegmentStore.verifyFiles(directory, fixture.store.getState(), _ -> true, SegmentFixture.PACER);
        }
    }

    /** Only a record whose value follows its key in one array can take the parser of plain events. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void writesTheSameFilesWithBothParsers(long seed) throws IOException {
        List<TestRecord> records = new RandomRecords(seed).createRecords(5000);
        try (var joined =
                        new SegmentFixture(Files.createDirectory(directory.resolve("joined")), SegmentOptions.DEFAULT);
                var separate = new SegmentFixture(
                        Files.createDirectory(directory.resolve("separate")), SegmentOptions.DEFAULT);
                var appender = separate.store.beginAppend(
                        1000, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
            joined.appendRecords(records);
            for (TestRecord record : records) {
                appender.addRecord(record.key(), 0, record.key().length, record.value(), 0, record.value().length);
            }

            assertThat(appender.prepare()).isEqualTo(joined.store.getState());
        }
    }

    private static void changeStore(SegmentFixture fixture, SplittableRandom random, List<TestRecord> lostRecords)
            throws IOException {
        int choice = random.nextInt(8);
        switch (choice) {
            case 0, 1 -> fixture.reopenStore();
            case 2 -> fixture.commitState(fixture.store.prepareSeal(_ -> random.nextBoolean(), SegmentFixture.PACER));
            case 3 -> fixture.commitState(fixture.store.prepareSealAll(SegmentFixture.PACER));
            case 4, 5 -> {
                try (var appender =
                        fixture.store.beginAppend(0, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
                    SegmentFixture.addRecords(appender, lostRecords);
                    if (choice == 5) {
                        appender.prepare();
                        fixture.store.discardPrepared();
                    }
                }
            }
            default -> fixture.store.loadDictionaries(SegmentFixture.PACER);
        }
    }

    private static void assertScansAndLists(
            SegmentFixture fixture, List<RandomRecords.FirstVersion> events, SplittableRandom random)
            throws IOException {
        for (int round = 0; round < 6; round++) {
            RandomRecords.FirstVersion chosen = events.get(random.nextInt(events.size()));
            long fromOffset = round == 0 ? 0 : chosen.offset() + random.nextInt(2);
            List<RandomRecords.FirstVersion> expected = events.stream()
                    .filter(event -> event.streamId() == chosen.streamId() && event.offset() >= fromOffset)
                    .toList();
            assertThat(fixture.scanEvents(chosen.streamId(), fromOffset))
                    .isEqualTo(expected.stream()
                            .map(RandomRecords.FirstVersion::record)
                            .toList());
            ColumnScanChecker checker = new ColumnScanChecker(expected, fromOffset);
            fixture.store.scanEvents(chosen.streamId(), fromOffset, Long.MIN_VALUE, checker);
            checker.assertComplete();
            assertThat(fixture.listKeyEvents(chosen.streamId(), chosen.primaryKey()))
                    .isEqualTo(fixture.listKeyEvents(chosen.streamId(), chosen.primaryKey(), 2))
                    .isEqualTo(events.reversed().stream()
                            .filter(event -> event.streamId() == chosen.streamId()
                                    && Arrays.equals(event.primaryKey(), chosen.primaryKey()))
                            .map(RandomRecords.FirstVersion::record)
                            .toList());
        }
    }

    private static Map<TestRecord, Long> countRecords(List<TestRecord> records) {
        return records.stream().collect(Collectors.groupingBy(record -> record, Collectors.counting()));
    }
}
