package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.ExpiredEventFilter;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rewrites segments of random records twice, and compares them with their earlier content. */
class SegmentRewriterTest {
    private static final int FLAG_CONFLICT_TIME = 16;
    private static final int FLAG_LOG_TIME = 32;

    private record Row(long address, TestRecord record, long expiryTime) {}

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("segment.seedCount", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsExactlyTheUnexpiredRecordsAtTheirAddresses(long seed) throws IOException {
        assertRewrites(seed, 50, 70);
    }

    /** Inline texts can more than double such a segment. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void deletesAFewExpiredRecords(long seed) throws IOException {
        assertRewrites(seed, 1, 5);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void searchesARewrittenSegmentOnceForConsecutiveKeysOfABlock(long seed) throws IOException {
        try (var fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT)) {
            fixture.appendRecords(new RandomRecords(seed).createRecords(1000));
            fixture.commitState(fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER));
            List<Row> rows = listRows(fixture);
            rewriteSegment(
                    fixture,
                    rows.stream().map(Row::expiryTime).sorted().toList().get(rows.size() * 4 / 5));
            assertThat(getSegment(fixture).dictionaryId()).isEqualTo(Segment.NO_DICTIONARY);

            var recent = new RecentBlock();
            long previousAddress = -1;
            for (Row row : rows) {
                byte[] expected = fixture.store.findValue(row.address, row.record.key());
                long readCount = fixture.store.getReadCount();
                assertThat(fixture.store.findValue(row.address, row.record.key(), recent))
                        .isEqualTo(expected);
                if (row.address == previousAddress) {
                    assertThat(fixture.store.getReadCount()).isEqualTo(readCount);
                }
                previousAddress = row.address;
            }
        }
    }

    /** The first rewrite deletes from {@code minPercent} to {@code maxPercent} of the records. */
    private void assertRewrites(long seed, int minPercent, int maxPercent) throws IOException {
        SplittableRandom random = new SplittableRandom(~seed);
        RandomRecords source = new RandomRecords(seed);
        try (var fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT)) {
            for (int checkpoint = 0; checkpoint < 4; checkpoint++) {
                fixture.appendRecords(source.createRecords(checkpoint == 2 ? 2500 : random.nextInt(300)));
            }
            fixture.commitState(fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER));
            List<Row> rows = listRows(fixture);
            List<Long> times = rows.stream().map(Row::expiryTime).sorted().toList();

            for (int percent : new int[] {random.nextInt(minPercent, maxPercent), random.nextInt(80, 95)}) {
                long expiredTime = times.get(times.size() * percent / 100);
                rewriteSegment(fixture, expiredTime);

                List<Row> expected = rows.stream()
                        .filter(row -> row.expiryTime > expiredTime)
                        .toList();
                assertThat(listRows(fixture)).isEqualTo(expected);
                assertLookups(fixture, rows, expiredTime);
                assertScans(fixture, source.firstVersions, expiredTime, random);
                assertLists(fixture, source.firstVersions, random);
                SegmentStore.verifyFiles(directory, fixture.store.getState(), _ -> true, SegmentFixture.PACER);
            }
        }
    }

    private static void assertLists(
            SegmentFixture fixture, List<RandomRecords.FirstVersion> events, SplittableRandom random)
            throws IOException {
        Set<TestRecord> kept = Set.copyOf(fixture.scanEvents(0, 0));
        for (int count = 0; count < 5; count++) {
            byte[] key = events.get(random.nextInt(events.size())).primaryKey();
            assertThat(fixture.listKeyEvents(0, key, 1 + count * 5))
                    .isEqualTo(events.reversed().stream()
                            .filter(event -> kept.contains(event.record()) && Arrays.equals(event.primaryKey(), key))
                            .map(RandomRecords.FirstVersion::record)
                            .toList());
        }
    }

    private static Segment getSegment(SegmentFixture fixture) {
        return fixture.store.getState().segments().stream()
                .filter(segment -> segment.hasEvents(0))
                .findFirst()
                .orElseThrow();
    }

    private static void rewriteSegment(SegmentFixture fixture, long expiredTime) throws IOException {
        Segment previous = getSegment(fixture);
        BlockFile target = previous.file().createSuccessor(previous.file().generation() + 1, expiredTime);
        var filter = new ExpiredEventFilter(new RecordExpiry.Stream(1, expiredTime));
        Segment next = fixture.store.rewriteSegment(previous, target, filter, SegmentFixture.PACER, () -> false);
        fixture.commitState(fixture.store.prepareReplacement(
                segment -> segment.equals(previous) ? next : segment, SegmentFixture.PACER));
        fixture.reopenStore();
    }

    /** A feed record follows its event, and has its time. */
    private static List<Row> listRows(SegmentFixture fixture) throws IOException {
        List<Row> rows = new ArrayList<>();
        fixture.store.scanSegment(
                getSegment(fixture).id(),
                (address, array, keyLength, valueLength) -> {
                    TestRecord record = TestRecord.copyOf(array, keyLength, valueLength);
                    return rows.add(new Row(
                            address,
                            record,
                            RecordKeys.isFeedKey(record.key()) ? rows.getLast().expiryTime : readExpiryTime(record)));
                },
                SegmentFixture.PACER);
        return rows;
    }

    private static long readExpiryTime(TestRecord event) {
        try {
            ByteReader value = new ByteReader(event.value());
            int flags = value.readByte();
            long time = value.readVarLong();
            Position.read(value, 0);
            if ((flags & FLAG_LOG_TIME) != 0) {
                value.readSignedVarLong();
            }
            return (flags & FLAG_CONFLICT_TIME) != 0 ? Math.max(time, value.readVarLong()) : time;
        } catch (MalformedDataException _) {
            return Long.MAX_VALUE;
        }
    }

    /** Looks up a sample of the keys of each block, whose last unexpired version is expected. */
    private static void assertLookups(SegmentFixture fixture, List<Row> rows, long expiredTime) throws IOException {
        Map<Map.Entry<Long, ByteBuffer>, byte[]> values = new LinkedHashMap<>();
        rows.stream()
                .filter(row -> row.expiryTime > expiredTime)
                .forEach(row ->
                        values.put(Map.entry(row.address, ByteBuffer.wrap(row.record.key())), row.record.value()));
        for (int index = rows.size() - 1; index >= 0; index -= 13) {
            Row row = rows.get(index);
            assertThat(fixture.store.findValue(row.address, row.record.key()))
                    .isEqualTo(values.get(Map.entry(row.address, ByteBuffer.wrap(row.record.key()))));
        }
    }

    private static void assertScans(
            SegmentFixture fixture, List<RandomRecords.FirstVersion> events, long expiredTime, SplittableRandom random)
            throws IOException {
        for (int round = 0; round < 5; round++) {
            long fromOffset =
                    round == 0 ? 0 : events.get(random.nextInt(events.size())).offset() + random.nextInt(2);
            List<RandomRecords.FirstVersion> expected = events.stream()
                    .filter(event -> event.streamId() == 0
                            && event.offset() >= fromOffset
                            && readExpiryTime(event.record()) > expiredTime)
                    .toList();
            assertThat(fixture.scanEvents(0, fromOffset))
                    .isEqualTo(expected.stream()
                            .map(RandomRecords.FirstVersion::record)
                            .toList());
            ColumnScanChecker checker = new ColumnScanChecker(expected, fromOffset);
            fixture.store.scanEvents(0, fromOffset, Long.MIN_VALUE, checker);
            checker.assertComplete();
        }
    }
}
