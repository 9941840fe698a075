package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.HistoryUpdate;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.reconciliation.RecordChunks.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Adds missing bindings, outcomes and feed records to a store. An export reads the outcomes in the order of the log, so that is restored. */
final class PermanentRepair implements RepairedStore.Update {
    /** The record of each missing outcome, and its feed record if that is missing. */
    private final NavigableMap<Long, List<Entry>> outcomesByOffset = new TreeMap<>();

    private final List<Entry> otherRecords = new ArrayList<>();

    /** Adds a record whose key the store lacks. */
    void addRecord(byte[] key, byte[] value) {
        if (!hasOutcome(key, value)) {
            otherRecords.add(new Entry(key, value));
        } else if (!FeedRecord.isOfAppend(value)) {
            // The store can have a second outcome of the idempotency key, which then stays the newest.
            List<Entry> entries = outcomesByOffset.computeIfAbsent(OutcomeRecord.getOffset(value), _ -> {
                byte[] body = OutcomeRecord.decodeOutcome(value).request().array();
                return new ArrayList<>(
                        List.of(new Entry(DecisionBody.decode(body).createOutcomeKey(), value)));
            });
            if (RecordKeys.isFeedKey(key)) {
                entries.add(new Entry(key, value));
            }
        }
    }

    int countRecords() {
        return outcomesByOffset.size() + otherRecords.size();
    }

    @Override
    public void applyUpdate(HistoryStore history, CheckpointSummary summary, HistoryUpdate.Committer committer)
            throws IOException {
        Tombstones tombstones = summary.tombstones();
        if (!outcomesByOffset.isEmpty()) {
            var pending = new TreeMap<>(outcomesByOffset);
            history.rewritePermanentRecords(
                    (appender, array, keyLength, valueLength) -> {
                        var entry = new Entry(
                                Arrays.copyOf(array, keyLength),
                                Arrays.copyOfRange(array, keyLength, keyLength + valueLength));
                        if (RecordKeys.isOutcomeKey(entry.key()) && hasOutcome(entry.key(), entry.value())) {
                            appendOutcomes(
                                    pending.headMap(OutcomeRecord.getOffset(entry.value()), false),
                                    tombstones,
                                    appender);
                        }
                        appendRecord(entry, tombstones, appender);
                    },
                    appender -> appendOutcomes(pending, tombstones, appender),
                    summary.logTime(),
                    committer);
        }
        if (!otherRecords.isEmpty()) {
            history.appendRepairs(
                    appender -> {
                        for (Entry entry : otherRecords) {
                            appendRecord(entry, tombstones, appender);
                        }
                    },
                    summary.logTime(),
                    committer);
        }
    }

    /** Returns whether it is an outcome or a feed record that no purge has emptied. */
    static boolean hasOutcome(byte[] key, byte[] value) {
        return (RecordKeys.isOutcomeKey(key) || RecordKeys.isFeedKey(key))
                && !OutcomeRecord.isErased(value)
                && !FeedRecord.isSpan(value);
    }

    /** Removes them from {@code outcomes}. */
    private static void appendOutcomes(
            NavigableMap<Long, List<Entry>> outcomes, Tombstones tombstones, SegmentAppender appender)
            throws IOException {
        while (!outcomes.isEmpty()) {
            for (Entry entry : outcomes.pollFirstEntry().getValue()) {
                appendRecord(entry, tombstones, appender);
            }
        }
    }

    /** A running purge does not visit the new segments, so no data of an erased key is appended. */
    private static void appendRecord(Entry entry, Tombstones tombstones, SegmentAppender appender) throws IOException {
        byte[] value = entry.value();
        if (tombstones.coversRecord(entry.key(), value)) {
            if (FeedRecord.isOfAppend(value)) {
                return;
            }
            value = OutcomeRecord.encodeErasedValue(value);
        }
        appender.addRecord(entry.key(), 0, entry.key().length, value, 0, value.length);
    }
}
