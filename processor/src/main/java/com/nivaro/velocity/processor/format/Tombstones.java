package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The erased primary keys that a partition knows, in the order of their erasure. Immutable, so any thread may use it.
 * A key that is not erased costs its CRC and one bit of a filter.
 */
public final class Tombstones {
    public static final Tombstones EMPTY = new Tombstones(List.of());

    private static final int MIN_FILTER_BITS_PER_ENTRY = 16;

    /** A tombstone with the offset and the log time of its command. */
    public record Entry(Tombstone tombstone, long offset, long logTime) {}

    private final List<Entry> entries;

    /** Sorted. The upper half of each is a key hash, and the lower half the index of its entry. */
    private final long[] index;

    /** The number of bits is a power of two. */
    private final long[] filter;

    public Tombstones(List<Entry> entries) {
        this(List.copyOf(entries), new long[entries.size()], new long[computeFilterLength(entries.size())]);
        for (int entryIndex = 0; entryIndex < index.length; entryIndex++) {
            addEntry(entryIndex, entryIndex);
        }
        Arrays.sort(index);
    }

    private Tombstones(List<Entry> entries, long[] index, long[] filter) {
        this.entries = entries;
        this.index = index;
        this.filter = filter;
    }

    public static Tombstones read(ByteReader reader) {
        return new Tombstones(
                reader.readList(entry -> new Entry(Tombstone.read(entry), entry.readCounter(), entry.readCounter())));
    }

    public void write(ByteWriter writer) {
        writer.writeList(
                entries,
                (entry, out) -> entry.tombstone()
                        .write(out)
                        .writeVarLong(entry.offset())
                        .writeVarLong(entry.logTime()));
    }

    /** Copies the arrays, and builds them again only when the filter doubles. */
    public Tombstones withEntry(Entry entry) {
        Entry[] extended = entries.toArray(new Entry[index.length + 1]);
        extended[index.length] = entry;
        if (computeFilterLength(extended.length) != filter.length) {
            return new Tombstones(Arrays.asList(extended));
        }
        var result = new Tombstones(
                Collections.unmodifiableList(Arrays.asList(extended)),
                Arrays.copyOf(index, extended.length),
                filter.clone());
        int slot = ~Arrays.binarySearch(index, (long) entry.tombstone().keyHash() << Integer.SIZE | index.length);
        System.arraycopy(index, slot, result.index, slot + 1, index.length - slot);
        result.addEntry(index.length, slot);
        return result;
    }

    public boolean isEmpty() {
        return index.length == 0;
    }

    public List<Entry> listEntries() {
        return entries;
    }

    /** Returns the number of entries whose offset exceeds {@code offset}. */
    public int countAfter(long offset) {
        int count = 0;
        while (count < entries.size() && entries.get(entries.size() - 1 - count).offset() > offset) {
            count++;
        }
        return count;
    }

    public boolean contains(Tombstone tombstone) {
        for (int slot = findFirstSlot(tombstone.keyHash()); hasKeyHash(slot, tombstone.keyHash()); slot++) {
            if (entries.get((int) index[slot]).tombstone().equals(tombstone)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the {@code text} in a range of {@code array} is an erased primary key of the stream. */
    public boolean containsKey(int streamId, byte[] array, int keyOffset, int keyLength) {
        if (isEmpty()) {
            return false;
        }
        int keyHash = (int) ClusterLayout.hashKey(array, keyOffset, keyLength);
        if ((filter[getFilterIndex(keyHash)] & 1L << keyHash) == 0) {
            return false;
        }
        for (int slot = findFirstSlot(keyHash); hasKeyHash(slot, keyHash); slot++) {
            if (entries.get((int) index[slot]).tombstone().matchesKey(streamId, array, keyOffset, keyLength)) {
                return true;
            }
        }
        return false;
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

    private static int computeFilterLength(int entryCount) {
        return Math.max(1, 2 * Integer.highestOneBit(entryCount) * MIN_FILTER_BITS_PER_ENTRY / Long.SIZE);
    }

    /** Only for an instance that is being built. */
    private void addEntry(int entryIndex, int slot) {
        int keyHash = entries.get(entryIndex).tombstone().keyHash();
        index[slot] = (long) keyHash << Integer.SIZE | entryIndex;
        filter[getFilterIndex(keyHash)] |= 1L << keyHash;
    }

    private int getFilterIndex(int keyHash) {
        return keyHash >>> 6 & (filter.length - 1);
    }

    private int findFirstSlot(int keyHash) {
        int slot = Arrays.binarySearch(index, (long) keyHash << Integer.SIZE);
        return slot < 0 ? ~slot : slot;
    }

    private boolean hasKeyHash(int slot, int keyHash) {
        return slot < index.length && (int) (index[slot] >> Integer.SIZE) == keyHash;
    }
}
