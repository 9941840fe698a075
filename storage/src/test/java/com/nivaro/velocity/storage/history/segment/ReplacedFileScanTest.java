package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge of another card replaces the segment and its dictionary between two records of a scan. */
class ReplacedFileScanTest {
    private static final byte[] LISTED_CARD = TestEvents.encodeUuid(1);
    private static final byte[] ERASED_CARD = TestEvents.encodeUuid(2);

    private final List<TestRecord> listedEvents = new ArrayList<>();
    private final List<TestRecord> visitedEvents = new ArrayList<>();

    @AutoClose
    private SegmentFixture fixture;

    /** Each event has a text of its own, which a scan reads from the file of the retired dictionary. */
    @BeforeEach
    void storeEvents(@TempDir Path directory) throws IOException {
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT);
        var events = new TestEvents();
        List<TestRecord> records = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            listedEvents.add(events.createEvent(1, index, 1));
            records.add(listedEvents.getLast());
            records.add(events.createEvent(2, index, 1));
            records.add(events.createEvent(2, -1 - index, 1));
        }
        fixture.appendRecords(records);
        fixture.commitState(fixture.store.prepareSealAll(SegmentFixture.PACER));
        fixture.reopenStore();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 500, 999})
    void listsEveryEventOfAKeyOnce(int purgeVisitCount) throws IOException {
        long endOffset = fixture.store.scanKeyEvents(
                new StoredHistory.KeyRange(0, LISTED_CARD, Long.MAX_VALUE, Long.MIN_VALUE, Integer.MAX_VALUE),
                createPurgingVisitor(purgeVisitCount),
                new RecentBlock());

        assertThat(endOffset).isZero();
        assertThat(visitedEvents).hasSameSizeAs(listedEvents).isEqualTo(listedEvents.reversed());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 1500, 2999})
    void scansEveryRemainingEventOfAStreamOnce(int purgeVisitCount) throws IOException {
        fixture.store.scanEvents(0, 0, Long.MIN_VALUE, createPurgingVisitor(purgeVisitCount));

        assertThat(visitedEvents).doesNotHaveDuplicates();
        visitedEvents.retainAll(listedEvents);
        assertThat(visitedEvents).isEqualTo(listedEvents);
    }

    private RecordVisitor createPurgingVisitor(int purgeVisitCount) {
        return (_, array, keyLength, valueLength) -> {
            visitedEvents.add(TestRecord.copyOf(array, keyLength, valueLength));
            if (visitedEvents.size() == purgeVisitCount) {
                purgeErasedCard();
            }
            return true;
        };
    }

    private void purgeErasedCard() throws IOException {
        SegmentStore store = fixture.store;
        DictionaryState dictionary = store.getState().dictionaries().getFirst();
        Segment source = store.getState().segments().getFirst();
        var erasure = new Tombstones.Entry(Tombstone.create(0, ERASED_CARD, 0, ERASED_CARD.length), 5000, 1);
        SegmentPurger purger =
                store.openPurger(new Tombstones(List.of(erasure)), dictionary, SegmentFixture.PACER, () -> false);
        Segment purged = purger.purgeSegment(source, source.file().createSuccessor(1, 1));
        fixture.commitState(store.prepareReplacement(_ -> purged, SegmentFixture.PACER));
        DictionaryState cleared = purger.purgeDictionary(dictionary.texts().createSuccessor(2, 2));
        assertThat(cleared.texts()).isNotEqualTo(dictionary.texts());
        fixture.commitState(store.prepareDictionary(cleared));
    }
}
