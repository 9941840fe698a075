package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The erased primary keys that a partition knows, in the order of their erasure. Immutable, so any thread may use it.
 * A key that is not erased costs its CRC and one bit of a filter. Only one thread may call {@link #withEntry}.
 */
public final class Tombstones {
    public static final Tombstones EMPTY = new Tombstones(List.of());

    /** A tombstone with the offset and the log time of its command. */
    public record Entry(Tombstone tombstone, long offset, long logTime) {}

    /** Its first {@link #size} entries are those of this instance. */
    private final TombstoneTable table;

    private final int size;

    /** Never modified after the construction. */
    private final Map<Integer, Integer> countByStreamId;

    public Tombstones(List<Entry> entries) {
        this(new TombstoneTable(entries.size()), entries.size(), new HashMap<>());
        for (int index = 0; index < size; index++) {
            table.tryAppend(index, entries.get(index));
            countByStreamId.merge(entries.get(index).tombstone().streamId(), 1, Integer::sum);
        }
    }

    private Tombstones(TombstoneTable table, int size, Map<Integer, Integer> countByStreamId) {
        this.table = table;
        this.size = size;
        this.countByStreamId = countByStreamId;
    }

    public static Tombstones read(ByteReader reader) {
        return new Tombstones(
                reader.readList(entry -> new Entry(Tombstone.read(entry), entry.readCounter(), entry.readCounter())));
    }

    public void write(ByteWriter writer) {
        writer.writeList(
                listEntries(),
                (entry, out) -> entry.tombstone()
                        .write(out)
                        .writeVarLong(entry.offset())
                        .writeVarLong(entry.logTime()));
    }

    /** Shares the table, and builds another only when that doubles. */
    public Tombstones withEntry(Entry entry) {
        if (!table.tryAppend(size, entry)) {
            List<Entry> extended = new ArrayList<>(listEntries());
            extended.add(entry);
            return new Tombstones(extended);
        }
        Map<Integer, Integer> counts = new HashMap<>(countByStreamId);
        counts.merge(entry.tombstone().streamId(), 1, Integer::sum);
        return new Tombstones(table, size + 1, counts);
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public List<Entry> listEntries() {
        return table.listEntries(size);
    }

    public int countStream(int streamId) {
        return countByStreamId.getOrDefault(streamId, 0);
    }

    /** Returns the number of entries whose offset exceeds {@code offset}. */
    public int countAfter(long offset) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (table.getEntry(middle).offset() > offset) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return size - low;
    }

    public boolean contains(Tombstone tombstone) {
        for (int index = table.findNewestIndex(tombstone.keyHash());
                index != TombstoneTable.NO_ENTRY;
                index = table.findPreviousIndex(index)) {
            if (index < size && table.getEntry(index).tombstone().equals(tombstone)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the {@code text} in a range of {@code array} is an erased primary key of the stream. */
    public boolean containsKey(int streamId, byte[] array, int keyOffset, int keyLength) {
        return findEntry(streamId, array, keyOffset, keyLength) != null;
    }

    /** Returns the entry that {@link #containsKey} finds. */
    public @Nullable Entry findEntry(int streamId, byte[] array, int keyOffset, int keyLength) {
        if (isEmpty()) {
            return null;
        }
        int keyHash = (int) ClusterLayout.hashKey(array, keyOffset, keyLength);
        if (!table.mayContain(keyHash)) {
            return null;
        }
        for (int index = table.findNewestIndex(keyHash);
                index != TombstoneTable.NO_ENTRY;
                index = table.findPreviousIndex(index)) {
            Tombstone tombstone = table.getEntry(index).tombstone();
            if (index < size
                    && tombstone.keyHash() == keyHash
                    && tombstone.matchesKey(streamId, array, keyOffset, keyLength)) {
                return table.getEntry(index);
            }
        }
        return null;
    }

    /** The same for the {@code text} that starts at {@code keyOffset}. */
    public boolean containsKey(int streamId, byte[] array, int keyOffset) {
        return !isEmpty() && containsKey(streamId, array, keyOffset, PackedText.findEnd(array, keyOffset) - keyOffset);
    }

    /** Returns whether the value of any {@code key} of {@code stream}, from {@code valueOffset}, has an erased primary key as a field. */
    public boolean coversValue(StreamDefinition stream, KeyDefinition key, byte[] array, int valueOffset) {
        int fieldIndex = isEmpty() ? -1 : stream.findPrimaryFieldIndex(key);
        int keyOffset = valueOffset;
        for (int skippedCount = 0; skippedCount < fieldIndex; skippedCount++) {
            keyOffset = PackedText.findEnd(array, keyOffset);
        }
        return fieldIndex >= 0 && containsKey(stream.id(), array, keyOffset);
    }

    /** Returns whether the record key of an event, of its first answer or of key state has an erased primary key. */
    public boolean containsKeyOf(byte[] recordKey) {
        if (isEmpty()) {
            return false;
        }
        ByteReader reader = new ByteReader(recordKey);
        int streamId = RecordKeys.readStreamId(reader);
        if (!RecordKeys.isStateKey(recordKey, 0)) {
            PackedText.skip(reader);
        }
        return containsKey(streamId, recordKey, reader.getOffset());
    }

    /** Returns whether a record of any kind has data of an erased key. No binding, span or outbox block has. */
    public boolean coversRecord(byte[] key, byte[] value) {
        if (isEmpty()) {
            return false;
        }
        if (RecordKeys.isEventKey(key) || RecordKeys.isAnswerKey(key) || RecordKeys.isStateKey(key, 0)) {
            return containsKeyOf(key);
        }
        return (RecordKeys.isOutcomeKey(key) || RecordKeys.isFeedKey(key)) && coversOutcome(value);
    }

    /** Returns whether the value of an outcome record or of a feed record has data of an erased key. */
    public boolean coversOutcome(byte[] value) {
        if (isEmpty() || FeedRecord.isSpan(value) || OutcomeRecord.isErased(value)) {
            return false;
        }
        byte[] eventKey = FeedRecord.findEventKey(value);
        if (eventKey != null) {
            return containsKeyOf(eventKey);
        }
        DecisionBody body = OutcomeRecord.getSentBody(value);
        return containsKey(body.streamId(), body.array(), body.keyOffset(), body.keyLength());
    }

    /** Returns whether no answer may have the value of an outcome record or of a feed record, be it purged or not. */
    public boolean hidesOutcome(byte[] value) {
        return OutcomeRecord.isErased(value) || coversOutcome(value);
    }
}
