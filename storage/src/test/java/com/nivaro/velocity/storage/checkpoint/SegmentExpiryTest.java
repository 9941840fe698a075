package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which records a checkpoint deletes, and how much of the disk the rest takes. */
class SegmentExpiryTest {
    private static final long HOUR = 3_600_000;
    private static final long RETENTION = 100 * HOUR;
    private static final long START = 1_800_000_000_000L;
    private static final int EVENTS_PER_HOUR = 50;

    private StoreFixture fixture;
    private long offset;

    @BeforeEach
    void openStore(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory, 0);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void keepsAtMostATenthMoreThanTheRetentionAndEmptiesAnIdleStream() throws IOException {
        for (int hour = 0; hour < 230; hour++) {
            long time = START + hour * HOUR;
            String prefix = hour + "-";
            fixture.writeRecords(createExpiry(time), records -> {
                for (int index = 0; index < EVENTS_PER_HOUR; index++) {
                    putEvent(records, 0, prefix + index, time);
                }
            });
            fixture.runMaintenance();
            assertThat(fixture.getCounter("stored_record_count")).isLessThanOrEqualTo(110 * EVENTS_PER_HOUR);
            assertThat(fixture.findFiles("segment-\\d+-[1-9].*"))
                    .as("rewritten segments")
                    .isEmpty();
            assertThat(findEvent(0, Math.max(0, hour - 99) + "-0")).isNotNull();
        }
        fixture.reopenStore();
        assertThat(findEvent(0, "119-0")).isNull();
        fixture.loadFilters(1 << 20);
        assertThat(IntStream.range(0, 100)
                        .filter(hour -> fixture.mayContain(TestRecords.createEventKey(0, hour + "-0"))))
                .as("expired ids that the filters still match")
                .hasSizeLessThan(15);

        fixture.writeRecords(createExpiry(START + 229 * HOUR + RETENTION), _ -> {});

        assertThat(fixture.getCounter("stored_record_count")).isZero();
        assertThat(fixture.findFiles("(segment|dictionary|heads|index)-.*")).isEmpty();
    }

    @Test
    void expiresOnlyTheEventsOfAStreamWithARetention() throws IOException {
        List<byte[]> permanentKeys = List.of(
                RecordKeys.createBindingKey(new byte[] {1}, 0, 1),
                RecordKeys.createOutcomeKey(new byte[] {1}, 0, 1),
                RecordKeys.createFeedKey(0, 0),
                TestRecords.createStateKey("card"));
        fixture.writeRecords(createExpiry(START), records -> {
            putEvent(records, 0, "e", START);
            putEvent(records, 1, "e", START);
            permanentKeys.forEach(key -> TestRecords.putRecord(records, key, new byte[] {1, 2}));
        });

        fixture.writeRecords(createExpiry(START + RETENTION), _ -> {});

        assertThat(findEvent(0, "e")).isNull();
        assertThat(findEvent(1, "e")).isNotNull();
        assertThat(fixture.store.readRecords(permanentKeys)).doesNotContainNull();
    }

    @Test
    void deletesTheEventsOfEarlierCheckpointsOnceARetentionIsAddedOrShortened() throws IOException {
        fixture.writeRecords(RecordExpiry.NONE, records -> putEvent(records, 0, "first", START));
        fixture.writeRecords(createExpiry(START + HOUR), records -> putEvent(records, 0, "second", START + HOUR));
        fixture.reopenStore();

        var shortened = new RecordExpiry.Stream(HOUR, START);
        fixture.writeRecords(new RecordExpiry(START + HOUR, 0, 0, List.of(shortened)), _ -> {});
        assertThat(findEvent(0, "first")).isNull();
        assertThat(findEvent(0, "second")).isNotNull();
    }

    @Test
    void deletesAnExpiredEventBesideANewerOneOnceARetentionIsAdded() throws IOException {
        fixture.writeRecords(RecordExpiry.NONE, records -> {
            putEvent(records, 0, "expired", START - 2 * RETENTION);
            putEvent(records, 0, "retained", START);
        });

        fixture.writeRecords(createExpiry(START), _ -> {});
        fixture.runMaintenance();

        assertThat(findEvent(0, "expired")).as("the expired event on disk").isNull();
        assertThat(findEvent(0, "retained")).isNotNull();
        fixture.writeRecords(createExpiry(START), records -> putEvent(records, 0, "next", START));
        fixture.reopenStore();
        assertThat(fixture.scanOffsets(0, 0)).containsExactly(offset - 1, offset);
    }

    @Test
    void deletesLateEventsAndTheirDictionaryOnceARetentionIsShortened() throws IOException {
        writeEvents(createExpiry(START), START - 80 * HOUR);
        var shortened = List.of(new RecordExpiry.Stream(30 * HOUR, START - 30 * HOUR));

        fixture.writeRecords(new RecordExpiry(START, 0, 0, shortened, Set.of(0), true), _ -> {});
        fixture.reopenStore();
        fixture.writeRecords(new RecordExpiry(START, 0, 0, shortened), records -> putEvent(records, 0, "new", START));
        fixture.runMaintenance();

        assertThat(fixture.scanOffsets(0, 0)).containsExactly(offset - 1, offset);
        assertThat(fixture.findFiles("dictionary-.*")).isEmpty();
    }

    @Test
    void freesASegmentThatOnlyAConflictWithAFarTimeRetains() throws IOException {
        writeEvents(createExpiry(START), START);
        byte[] conflict = EventRecord.decode(findEvent(0, "7")).encodeWithConflictTime(Long.MAX_VALUE);
        fixture.writeRecords(
                createExpiry(START),
                records -> TestRecords.putRecord(records, TestRecords.createEventKey(0, "7"), conflict));

        fixture.writeRecords(createExpiry(START + 3 * RETENTION / 2), _ -> {});
        fixture.runMaintenance();
        fixture.reopenStore();

        assertThat(fixture.getCounter("stored_events_bytes")).isEqualTo(4096);
        assertThat(findEvent(0, "8")).isNull();
        assertThat(findEvent(0, "7")).isEqualTo(conflict);
    }

    private void expireEventBesideLongStrings() throws IOException {
        fixture.writeRecords(RecordExpiry.NONE, records -> {
            putEvent(records, 0, "expired", START - 2 * RETENTION);
            for (int index = 0; index < 2000; index++) {
                ByteWriter value = new ByteWriter().writeByte(1).writeVarLong(START);
                value.writeVarLong(1).writeVarLong(++offset).writeVarLong(1);
                PackedText.write(value, (index % 2 == 0 ? "Ab.-" : "cD+/").repeat(250));
                TestRecords.putRecord(records, TestRecords.createEventKey(0, "e" + index), value.toByteArray());
            }
        });

        fixture.writeRecords(createExpiry(START), _ -> {});
        fixture.runMaintenance();
    }

    @Test
    void deletesAnExpiredEventBesideLongRepeatedStrings() throws IOException {
        expireEventBesideLongStrings();

        assertThat(findEvent(0, "expired")).as("the expired event").isNull();
        fixture.reopenStore();
        fixture.store.getVerifier().verifyChecksums();
        assertThat(findEvent(0, "e1999")).asString(StandardCharsets.ISO_8859_1).endsWith("cD+/".repeat(250));
        assertThat(fixture.scanOffsets(1000, 0)).hasSize(1002).isSorted();
    }

    @Test
    void inlinesNoTextsThatWouldMakeEachLookupReadMegabytes() throws IOException {
        expireEventBesideLongStrings();

        assertThat(fixture.getCounter("stored_events_bytes")).isLessThan(512 << 10);
        assertThat(findEvent(0, "e7")).isNotNull();
        fixture.writeRecords(createExpiry(START + RETENTION), _ -> {});
        assertThat(findEvent(0, "expired")).isNull();
    }

    @Test
    void rewritesNoSegmentAtTheFirstFeatureLevel() throws IOException {
        writeEvents(RecordExpiry.NONE, START - 2 * RETENTION);

        fixture.writeRecords(new RecordExpiry(START, 0, 0, createExpiry(START).streams(), Set.of(0), false), _ -> {});
        fixture.runMaintenance();

        assertThat(fixture.findFiles("segment-.*")).isNotEmpty().isEqualTo(fixture.findFiles("segment-.*-0"));
    }

    @Test
    void resumesAScanThatARewriteInterruptsWithoutReportingDamage() throws IOException {
        for (int segment = 0; segment < 2; segment++) {
            writeEvents(RecordExpiry.NONE, START - 2 * RETENTION);
            fixture.writeRecords(createExpiry(START), _ -> {});
        }

        List<Long> offsets = new ArrayList<>();
        fixture.scanEvents(0, 0, value -> {
            offsets.add(EventRecord.decode(value).offset());
            assertThatCode(fixture::runMaintenance).doesNotThrowAnyException();
        });

        assertThat(offsets).isSorted().doesNotHaveDuplicates().endsWith(offset / 2, offset);
        assertThat(fixture.store.hasDamage()).isFalse();
        assertThat(fixture.scanOffsets(0, 0)).containsExactly(offset / 2, offset);
    }

    @Test
    void visitsEachEventOnceIfARewriteInterruptsTheScanWithinASegment() throws IOException {
        fixture.writeRecords(RecordExpiry.NONE, records -> {
            putEvent(records, 0, "expired", START - 2 * RETENTION);
            new Random(1).longs(40_000).forEach(id -> putEvent(records, 0, ("id " + id).repeat(3), START));
        });
        fixture.writeRecords(createExpiry(START), _ -> {});

        List<Long> offsets = new ArrayList<>();
        fixture.scanEvents(0, 0, value -> {
            offsets.add(EventRecord.decode(value).offset());
            if (offsets.size() == 1) {
                assertThatCode(fixture::runMaintenance).doesNotThrowAnyException();
            }
        });

        assertThat(findEvent(0, "expired")).isNull();
        assertThat(offsets).isEqualTo(LongStream.rangeClosed(1, offset).boxed().toList());
    }

    @Test
    void countsNoIncompleteBlockAgainstTheSizeOfDictionaries() throws IOException {
        fixture.writeRecords(createExpiry(START), records -> putEvent(records, 0, "e", START));

        assertThat(fixture.getCounter("stored_dictionary_bytes")).isZero();
    }

    @Test
    void keepsTheVersionOfAConflictUntilItsTimeHasExpired() throws IOException {
        fixture.writeRecords(createExpiry(START), records -> putEvent(records, 0, "e", START));
        byte[] conflict = EventRecord.decode(findEvent(0, "e")).encodeWithConflictTime(START + 50 * HOUR);
        fixture.writeRecords(
                createExpiry(START + 50 * HOUR),
                records -> TestRecords.putRecord(records, TestRecords.createEventKey(0, "e"), conflict));

        fixture.writeRecords(createExpiry(START + 150 * HOUR - 1), _ -> {});
        assertThat(findEvent(0, "e")).isEqualTo(conflict);
        fixture.writeRecords(createExpiry(START + 150 * HOUR), _ -> {});
        assertThat(findEvent(0, "e")).isNull();
    }

    @Test
    void keepsALateUpdateForAsLongAsItsEvent() throws IOException {
        fixture.writeRecords(createExpiry(START), records -> putEvent(records, 0, "e", START));
        byte[] update = EventRecord.decode(findEvent(0, "e"))
                .withMutableFields(new byte[] {1})
                .array();
        fixture.writeRecords(
                createExpiry(START + 90 * HOUR),
                records -> TestRecords.putRecord(records, TestRecords.createEventKey(0, "e"), update));

        fixture.writeRecords(createExpiry(START + RETENTION - 1), _ -> {});

        assertThat(findEvent(0, "e")).isEqualTo(update);
    }

    @Test
    void deletesAFirstAnswerAfter24HoursOrWithItsEvent() throws IOException {
        List<byte[]> keys = List.of(createAnswerKey(0), createAnswerKey(1));
        byte[] value = new ByteWriter()
                .writeByte(1)
                .writeVarLong(START - 90 * HOUR)
                .writeVarLong(1)
                .writeVarLong(1)
                .writeVarLong(START)
                .writeByte(0)
                .toByteArray();
        fixture.writeRecords(
                createExpiry(START), records -> keys.forEach(key -> TestRecords.putRecord(records, key, value)));

        fixture.writeRecords(createExpiry(START + 10 * HOUR - 1), _ -> {});
        assertThat(fixture.store.readRecords(keys)).containsExactly(value, value);
        fixture.writeRecords(createExpiry(START + 24 * HOUR - 1), _ -> {});
        assertThat(fixture.store.readRecords(keys)).containsExactly(null, value);
        fixture.writeRecords(createExpiry(START + 24 * HOUR), _ -> {});
        assertThat(fixture.store.readRecords(keys)).containsOnlyNulls();
    }

    @Test
    void deletesSpilledDeltasOnceTheyAreTrimmed() throws IOException {
        List<byte[]> keys = List.of(OutboxRecord.createKey(1, 0));
        byte[] value = new ByteWriter()
                .writeByte(1)
                .writeLong(500)
                .writeBytes(new byte[40_000])
                .toByteArray();
        fixture.writeRecords(RecordExpiry.NONE, records -> TestRecords.putRecord(records, keys.getFirst(), value));

        fixture.writeRecords(new RecordExpiry(START, 0, 499, List.of()), _ -> {});
        assertThat(fixture.store.readRecords(keys)).containsExactly(value);
        fixture.writeRecords(new RecordExpiry(START, 0, 500, List.of()), _ -> {});
        assertThat(fixture.store.readRecords(keys)).containsOnlyNulls();
    }

    /** Stream 0 has a retention, and stream 1 has none. */
    private static RecordExpiry createExpiry(long logTime) {
        return new RecordExpiry(
                logTime, logTime - 24 * HOUR, 0, List.of(new RecordExpiry.Stream(RETENTION, logTime - RETENTION)));
    }

    private static byte[] createAnswerKey(int streamId) {
        byte[] eventKey = TestRecords.createEventKey(streamId, "e");
        return RecordKeys.writeAnswerKey(eventKey, 0, eventKey.length, new ByteWriter())
                .toByteArray();
    }

    /** Writes several blocks of events at {@code time}, and then one at {@link #START}. */
    private void writeEvents(RecordExpiry expiry, long time) throws IOException {
        fixture.writeRecords(expiry, records -> {
            IntStream.range(0, 3000).forEach(_ -> putEvent(records, 0, Long.toString(offset), time));
            putEvent(records, 0, Long.toString(offset), START);
        });
    }

    private void putEvent(RecordGeneration records, int streamId, String id, long time) {
        TestRecords.putRecord(
                records, TestRecords.createEventKey(streamId, id), TestRecords.createEventValue(time, ++offset));
    }

    private byte[] findEvent(int streamId, String id) throws IOException {
        return fixture.store
                .readRecords(List.of(TestRecords.createEventKey(streamId, id)))
                .getFirst();
    }
}
