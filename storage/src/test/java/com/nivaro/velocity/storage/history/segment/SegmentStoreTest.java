package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStoreTest {
    private final TestEvents events = new TestEvents();

    @TempDir
    Path directory;

    private SegmentFixture fixture;

    @BeforeEach
    void openStore() {
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void separatesLifetimesAndRecordsTheirHighestTimes() throws IOException {
        TestRecord event = events.createEvent(1, 0, 500);
        byte[] answerKey = event.key().clone();
        answerKey[0] = 5;
        byte[] otherStreamKey = event.key().clone();
        otherStreamKey[0] = 16;
        byte[] card = TestEvents.encodeUuid(1);
        fixture.appendRecords(List.of(
                event,
                TestEvents.raiseConflictTime(event, 900),
                events.createEvent(otherStreamKey, 0, 300),
                new TestRecord(
                        answerKey,
                        new ByteWriter()
                                .writeByte(1)
                                .writeVarLong(400)
                                .writeVarLong(1)
                                .writeVarLong(1)
                                .writeVarLong(450)
                                .toByteArray()),
                new TestRecord(RecordKeys.createBindingKey(card, 0, card.length), new byte[34]),
                new TestRecord(RecordKeys.createStateKey(0, card, 0, card.length), KeyStateRecord.EMPTY),
                new TestRecord(
                        new byte[] {6, 0, 0},
                        new ByteWriter()
                                .writeByte(1)
                                .writeLong(77)
                                .writeBytes(new byte[1 << 20])
                                .toByteArray())));

        assertThat(listSegments().stream()
                        .map(segment -> segment.kind() + " " + segment.streamId() + " " + segment.highestTime()))
                .containsExactlyInAnyOrder(
                        "EVENTS 0 900",
                        "EVENTS 1 300",
                        "ANSWERS 0 400",
                        "PERMANENT 0 0",
                        "KEY_STATE 0 0",
                        "OUTBOX 0 77");
        fixture.assertValues(10);
    }

    @Test
    void keepsTheNewEventWhenAnExpiredIdIsUsedAgainAfterAnUpdate() throws IOException {
        TestRecord expired = events.createEvent(1, 0, 100);
        fixture.appendRecords(List.of(expired));
        TestRecord reused = events.createEvent(expired.key(), 0, 9000);
        fixture.appendRecords(List.of(TestEvents.raiseConflictTime(expired, 200), reused));

        assertThat(fixture.findValue(expired.key())).isEqualTo(reused.value());
        assertThat(fixture.scanEvents(0, 0)).containsExactly(expired, reused);
    }

    @Test
    void wastesNoPageOnTinyCheckpointsAndNeverRewritesCommittedBytes() throws IOException {
        long recordBytes = 0;
        Map<String, byte[]> committed = new HashMap<>();
        for (int checkpoint = 0; checkpoint < 300; checkpoint++) {
            TestRecord event = events.createEvent(checkpoint % 10, 0, 1_800_000_000_000L);
            recordBytes += event.key().length + event.value().length;
            fixture.appendRecords(List.of(event));
            for (String name : fixture.store.getState().listFiles().keySet()) {
                byte[] content = Files.readAllBytes(directory.resolve(name));
                byte[] previous = committed.put(name, content);
                assertThat(previous == null || Arrays.equals(previous, Arrays.copyOf(content, previous.length)))
                        .isTrue();
            }
        }

        assertThat(listSegments()).hasSize(1);
        assertThat(fixture.countStoredBytes()).isLessThan(recordBytes * 5 / 4);
        fixture.assertValues(300);
    }

    @Test
    void showsAPreparedAppendOnlyAfterItIsPublished() throws IOException {
        fixture.appendRecords(events.createEvents(10, 0, 10, 1));
        List<TestRecord> added = events.createEvents(1000, 10, 1000, 1);
        SegmentState prepared;
        try (var appender =
                fixture.store.beginAppend(0, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
            SegmentFixture.addRecords(appender, added);
            prepared = appender.prepare();
        }

        assertThat(fixture.scanEvents(0, 11)).isEmpty();
        fixture.commitState(prepared);
        assertThat(fixture.scanEvents(0, 11)).isEqualTo(added);
    }

    @Test
    void repeatsAnAppendThatFailedForLackOfSpace() throws IOException {
        fixture.appendRecords(events.createEvents(500, 0, 500, 1));
        SegmentState before = fixture.store.getState();
        List<TestRecord> added = events.createEvents(3000, 400, 3000, 1);
        for (int writeLimit = 0; writeLimit < 2; writeLimit++) {
            AtomicInteger remainingWrites = new AtomicInteger(writeLimit);
            Pacer failing = new Pacer(Long.MAX_VALUE) {
                @Override
                public void acquireBytes(long byteCount) throws InterruptedIOException {
                    if (byteCount > 40_000 && remainingWrites.getAndDecrement() == 0) {
                        throw new InterruptedIOException("No space left on device");
                    }
                }
            };
            try (var appender = fixture.store.beginAppend(0, SegmentFixture.createSink((_, _) -> {}), failing)) {
                SegmentFixture.addRecords(appender, added);
                assertThatThrownBy(appender::prepare).hasMessageEndingWith("No space left on device");
            }
            assertThat(fixture.store.prepareDrop(_ -> false)).isEqualTo(before);
        }

        fixture.appendRecords(added);
        assertThat(fixture.scanEvents(0, 501)).isEqualTo(added);
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(450))).hasSize(2);
    }

    @Test
    void dropsTheKeysOfExpiredEventsWithTheirDictionary() throws IOException {
        for (int period = 0; period < 40; period++) {
            long horizon = period - 4L;
            fixture.appendRecords(events.createEvents(100, period * 100L, 100, period));
            fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER);
            fixture.commitState(fixture.store.prepareDrop(segment -> segment.highestTime() <= horizon));

            assertThat(fixture.store.getState().dictionaries().stream()
                            .mapToInt(DictionaryState::entryCount)
                            .sum())
                    .isLessThanOrEqualTo(9 * 101);
        }

        assertThat(fixture.scanEvents(0, 0)).hasSize(400);
        fixture.commitState(fixture.store.prepareDrop(_ -> true));
        assertThat(directory).isEmptyDirectory();
        assertThat(fixture.store.getDictionaryBytes()).isZero();
    }

    @Test
    void keepsTheTextsOfAnExpiringDictionaryWhileTheyFit() throws IOException {
        fixture.close();
        fixture = new SegmentFixture(directory, new SegmentOptions(10_000, 2 << 20, 8));
        List<TestRecord> expired = events.createEvents(100, 0, 100, 1);
        for (List<TestRecord> records : List.of(expired, events.createEvents(20_000, 100, 20_000, 9))) {
            fixture.appendRecords(records);
            fixture.commitState(fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER));
        }
        fixture.commitState(fixture.store.prepareDrop(segment -> segment.highestTime() == 1));
        expired.forEach(record -> fixture.expectedValues.remove(ByteBuffer.wrap(record.key())));

        fixture.appendRecords(events.createEvents(100, 0, 100, 9));
        long readCount = fixture.store.getReadCount();
        fixture.assertValues(100);
        assertThat(fixture.store.getState().dictionaries()).hasSize(2);
        assertThat(fixture.store.getReadCount() - readCount).isLessThanOrEqualTo(100);

        fixture.appendRecords(events.createEvents(30_000, 100_000, 30_000, 9));
        readCount = fixture.store.getReadCount();
        fixture.assertValues(100);
        assertThat(fixture.store.getReadCount() - readCount).isGreaterThan(100);
        assertThat(fixture.store.getDictionaryBytes()).isLessThanOrEqualTo(2 << 20);
    }

    @Test
    void scansARetiredDictionaryWithinTheBoundAndInFewReads() throws IOException {
        fixture.close();
        fixture = new SegmentFixture(directory, new SegmentOptions(10_000, 3 << 20, 8));
        List<TestRecord> expected = new ArrayList<>();
        for (int batch = 0; batch < 4; batch++) {
            List<TestRecord> records = events.createEvents(80_000, batch * 100_000L, 80_000, 1);
            fixture.appendRecords(records);
            fixture.commitState(fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER));
            expected.addAll(records);
        }
        assertThat(fixture.store.getState().dictionaries()).anyMatch(DictionaryState::isRetired);
        long writtenBytes = fixture.store.getDictionaryBytes();
        long readCount = fixture.store.getReadCount();

        List<TestRecord> scanned = new ArrayList<>();
        RecordVisitor collector = SegmentFixture.collectInto(scanned);
        fixture.store.scanEvents(0, 0, Long.MIN_VALUE, (address, array, keyLength, valueLength) -> {
            assertThat(fixture.store.getDictionaryBytes()).isLessThanOrEqualTo(Math.max(writtenBytes, 3 << 20));
            return collector.visitRecord(address, array, keyLength, valueLength);
        });

        assertThat(scanned).isEqualTo(expected);
        assertThat(fixture.store.getReadCount() - readCount).isLessThan(expected.size() / 100);
    }

    @Test
    void releasesItsDictionaryWhileMemoryIsShort() throws IOException {
        AtomicBoolean isMemoryShort = new AtomicBoolean();
        fixture.close();
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT.withMemoryShortage(isMemoryShort::get));
        fixture.appendRecords(events.createEvents(60_000, 0, 60_000, 1));
        assertThat(fixture.store.getDictionaryBytes()).isGreaterThan(2 << 20);

        isMemoryShort.set(true);
        fixture.appendRecords(List.of());
        assertThat(fixture.store.getDictionaryBytes()).isZero();
        for (int batch = 1; batch <= 3; batch++) {
            fixture.appendRecords(events.createEvents(30_000, batch * 100_000L, 30_000, 1));
        }

        assertThat(fixture.store.getDictionaryBytes()).isLessThan(1 << 20);
        assertThat(fixture.store.getState().dictionaries()).hasSize(2);
        fixture.assertValues(1000);
        fixture.reopenStore();
        fixture.assertValues(1000);
    }

    @Test
    void keepsTheTextsOfAScanForLookupsAndForTheNextAppend() throws IOException {
        fixture.appendRecords(events.createEvents(20_000, 0, 20_000, 1));
        fixture.reopenStore();
        fixture.store.loadDictionaries(SegmentFixture.PACER);
        long loadReadCount = fixture.store.getReadCount();
        long dictionaryBytes = fixture.store.getDictionaryBytes();
        fixture.reopenStore();
        fixture.scanEvents(0, 0);

        long readCount = fixture.store.getReadCount();
        fixture.assertValues(100);
        assertThat(fixture.store.getReadCount() - readCount).isLessThanOrEqualTo(100);

        readCount = fixture.store.getReadCount();
        fixture.store.loadDictionaries(SegmentFixture.PACER);
        assertThat(fixture.store.getReadCount() - readCount).isLessThan(loadReadCount);
        assertThat(fixture.store.getDictionaryBytes()).isEqualTo(dictionaryBytes);

        // The entries of an append that is never committed must not reach the next one.
        try (var appender =
                fixture.store.beginAppend(0, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
            SegmentFixture.addRecords(appender, events.createEvents(5000, 30_000, 5000, 1));
        }
        fixture.appendRecords(events.createEvents(5000, 15_000, 10_000, 1));
        assertThat(fixture.store.getState().dictionaries().getFirst().entryCount())
                .isLessThan(21_000);
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(15_000))).hasSize(2);
        fixture.assertValues(100);
    }

    @Test
    void readsEachTextOfARetiredDictionaryOncePerListing() throws IOException {
        List<TestRecord> records = IntStream.range(0, 1000)
                .mapToObj(index -> events.createEvent(0, index % 5, 1))
                .toList();
        fixture.appendRecords(records);
        fixture.commitState(fixture.store.prepareSealAll(SegmentFixture.PACER));

        long readCount = fixture.store.getReadCount();
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(0))).isEqualTo(records.reversed());
        assertThat(fixture.store.getReadCount() - readCount).isLessThan(50);
    }

    @Test
    void listsAKeyAcrossADroppedSegment() throws IOException {
        List<TestRecord> expected = new ArrayList<>();
        for (long time : new long[] {9, 1, 9}) {
            List<TestRecord> records = events.createEvents(600, 0, 600, time);
            fixture.appendRecords(records);
            fixture.commitState(fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER));
            if (time == 9) {
                expected.addFirst(records.get(7));
            }
        }
        fixture.commitState(fixture.store.prepareDrop(segment -> segment.highestTime() == 1));

        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(7))).isEqualTo(expected);
    }

    @Test
    void listsAKeyInOneReadPerBlockAfterARestart() throws IOException {
        for (int checkpoint = 0; checkpoint < 8; checkpoint++) {
            fixture.appendRecords(events.createEvents(10_000, 0, 5000, 1));
        }
        DictionaryState dictionary = fixture.store.getState().dictionaries().getFirst();
        assertThat(dictionary.headsBlockNumber())
                .isBetween(1, listSegments().getFirst().pageCount() - 20);
        fixture.reopenStore();
        fixture.store.loadDictionaries(SegmentFixture.PACER);
        long readCount = fixture.store.getReadCount();

        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(123))).hasSize(16);
        assertThat(fixture.store.getReadCount() - readCount).isEqualTo(16);
    }

    @Test
    void followsTheFormerLinksOfAKeyWhoseNewestBlockIsNotPublished() throws IOException {
        List<TestRecord> first = events.createEvents(1, 7, 1, 1);
        fixture.appendRecords(first);
        fixture.appendRecords(events.createEvents(100_000, 100, 5000, 1));
        try (var appender =
                fixture.store.beginAppend(0, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
            SegmentFixture.addRecords(appender, events.createEvents(20_000, 0, 20_000, 1));
            long readCount = fixture.store.getReadCount();

            assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(7))).isEqualTo(first);
            assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(8))).isEmpty();
            assertThat(fixture.store.getReadCount() - readCount).isLessThanOrEqualTo(3);
        }
    }

    @Test
    void readsARetiredDictionaryOnlyForItsFirstListing() throws IOException {
        fixture.appendRecords(events.createEvents(100_000, 0, 50_000, 1));
        fixture.commitState(fixture.store.prepareSealAll(SegmentFixture.PACER));
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(1))).hasSize(2);
        long readCount = fixture.store.getReadCount();

        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(123))).hasSize(2);
        assertThat(fixture.store.getReadCount() - readCount).isLessThan(20);
        assertThat(fixture.store.getDictionaryBytes()).isBetween(400_000L, 600_000L);
    }

    @Test
    void readsABlockOnceForConsecutiveEvents() throws IOException {
        fixture.appendRecords(events.createEvents(1000, 0, 500, 1));
        List<Map.Entry<Long, byte[]>> keysByAddress = new ArrayList<>();
        fixture.store.scanEvents(
                0,
                0,
                Long.MIN_VALUE,
                (address, array, keyLength, _) ->
                        keysByAddress.add(Map.entry(address, Arrays.copyOf(array, keyLength))));
        long readCount = fixture.store.getReadCount();

        var recent = new RecentBlock();
        for (Map.Entry<Long, byte[]> entry : keysByAddress) {
            assertThat(fixture.store.findValue(entry.getKey(), entry.getValue(), recent))
                    .isEqualTo(fixture.expectedValues.get(ByteBuffer.wrap(entry.getValue())));
        }

        assertThat(keysByAddress).hasSize(1000);
        assertThat(fixture.store.getReadCount() - readCount)
                .isLessThanOrEqualTo(
                        keysByAddress.stream().map(Map.Entry::getKey).distinct().count());
    }

    @Test
    void boundsItsMemoryWhenNoCardIsSeenTwice() throws IOException {
        fixture.close();
        fixture = new SegmentFixture(directory, new SegmentOptions(150, 1 << 20, 8));
        long startBytes = NativeMemory.getAllocatedBytes();
        for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
            fixture.appendRecords(events.createEvents(5000, checkpoint * 5000L, 5000, 1));
            assertThat(fixture.store.getDictionaryBytes()).isLessThan(2 << 20);
        }
        long readCount = fixture.store.getReadCount();

        fixture.assertValues(200);
        assertThat(fixture.store.getReadCount() - readCount)
                .as("reads of blocks and retired dictionaries")
                .isLessThan(200 * 4);
        assertThat(fixture.store.getState().dictionaries()).hasSizeGreaterThan(3);
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(6000))).hasSize(1);
        fixture.close();
        assertThat(NativeMemory.getAllocatedBytes()).isLessThanOrEqualTo(startBytes);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 500_000})
    void storesKeysInlineInsteadOfAddingFilesWhenTheDictionaryIsFull(long maxBytes) throws IOException {
        fixture.close();
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT.withMaxDictionaryBytes(maxBytes));
        for (int checkpoint = 0; checkpoint < 4; checkpoint++) {
            fixture.reopenStore();
            fixture.appendRecords(events.createEvents(15_000, 0, 15_000, 1));
        }

        assertThat(listSegments()).hasSize(1);
        assertThat(fixture.store.getState().dictionaries())
                .singleElement()
                .matches(dictionary -> dictionary.entryCount() < 14_000);
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(5))).hasSize(4);
        assertThat(fixture.listKeyEvents(0, TestEvents.encodeUuid(14_500))).hasSize(4);
        fixture.assertValues(100);
    }

    @Test
    void takesTheMemoryOfAnIdleStreamForANewDictionary() throws IOException {
        fixture.close();
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT.withMaxDictionaryBytes(2 << 20));
        fixture.appendRecords(events.createEvents(40_000, 0, 40_000, 1));
        byte[] otherStreamKey = events.createEvent(1, 0, 1).key();
        otherStreamKey[0] = 16;
        fixture.appendRecords(List.of(events.createEvent(otherStreamKey, 0, 1)));

        assertThat(fixture.store.getState().dictionaries())
                .satisfiesExactly(
                        idle -> assertThat(idle.isRetired()).isTrue(),
                        added -> assertThat(added.canContinue()).isTrue());
        fixture.assertValues(100);
    }

    @ParameterizedTest(name = "{0} values, a bound of {1} bytes")
    @CsvSource({"1000000000, 100000000, 0, 0", "500, 100000000, 500, 500", "12000, 3200000, 4000, 5200"})
    void addsOnlyRepeatedValuesWithinTheirBound(int valueCount, long maxBytes, int minEntryCount, int maxEntryCount)
            throws IOException {
        fixture.close();
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT.withMaxDictionaryBytes(maxBytes));
        SplittableRandom random = new SplittableRandom(1);
        fixture.appendRecords(Stream.generate(() -> events.createEvent(0, random.nextInt(valueCount), 1))
                .limit(30_000)
                .toList());

        assertThat(fixture.store.getState().dictionaries())
                .singleElement()
                .satisfies(
                        dictionary -> assertThat(dictionary.entryCount() - 1).isBetween(minEntryCount, maxEntryCount));
        fixture.assertValues(100);
    }

    @Test
    void reportsAbsenceAndNoDamageWhileSegmentsAreDroppedAndTheirFilesDeleted() throws Exception {
        fixture.close();
        fixture = new SegmentFixture(directory, new SegmentOptions(4, 1 << 20, 2));
        fixture.appendRecords(events.createEvents(300, 0, 300, 0));
        AtomicBoolean isRunning = new AtomicBoolean(true);
        SegmentStore store = fixture.store;
        CompletableFuture<Void> reader = CompletableFuture.runAsync(
                () -> {
                    try {
                        while (isRunning.get()) {
                            store.scanEvents(0, 0, -1, (address, array, keyLength, valueLength) -> {
                                TestRecord scanned = TestRecord.copyOf(array, keyLength, valueLength);
                                byte[] value = array[1 + Long.BYTES] == 0
                                        ? store.findValue(address, scanned.key())
                                        : scanned.value();
                                assertThat(
                                                value == null
                                                        ? store.getState().isDropped(address)
                                                        : Arrays.equals(value, scanned.value()))
                                        .isTrue();
                                return true;
                            });
                        }
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                },
                task -> Thread.ofPlatform().start(task));

        for (int time = 1; time < 40 && !reader.isDone(); time++) {
            long horizon = time - 2L;
            fixture.appendRecords(events.createEvents(1000, time * 500L, 1000, time));
            fixture.commitState(store.prepareDrop(segment -> segment.highestTime() <= horizon));
        }
        isRunning.set(false);
        reader.get();
    }

    @Test
    void keepsReadingAfterAnotherReaderIsInterrupted() throws IOException {
        List<TestRecord> records = events.createEvents(1000, 0, 10, 1);
        fixture.appendRecords(records);
        fixture.assertValues(1);

        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> fixture.findValue(records.getFirst().key()))
                .isInstanceOf(ClosedChannelException.class);
        assertThat(Thread.interrupted()).isTrue();
        fixture.assertValues(10);
    }

    private List<Segment> listSegments() {
        return fixture.store.getState().segments();
    }
}
