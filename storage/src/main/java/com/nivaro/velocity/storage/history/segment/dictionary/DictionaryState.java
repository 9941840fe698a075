package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import java.util.List;

/**
 * The committed form of a dictionary, which consecutive segments of one stream share. Their blocks are numbered from 0
 * across these segments.
 *
 *
 * @param valueBytes the memory of the entries that are not primary keys
 * @param texts the texts by ordinal
 * @param heads a snapshot of each entry's newest block
 * @param headsBlockNumber the first block whose rows may be missing from that snapshot
 * @param fullBlockNumber the block from which new texts are stored inline, or {@link #NOT_FULL}
 */
public record DictionaryState(
        int streamId,
        Phase phase,
        int entryCount,
        long valueBytes,
        BlockFile texts,
        List<Landmark> landmarks,
        BlockFile heads,
        int headsBlockNumber,
        int fullBlockNumber) {
    /** The order of the constants is stored. */
    public enum Phase {
        OPEN,
        /** One of its segments has been dropped. No further one uses it, so that expired keys go with the last of the others. */
        EXPIRING,
        /** No text is added any more. */
        RETIRED
    }

    private static final int NOT_FULL = Integer.MAX_VALUE;
    private static final String TEXTS_PREFIX = "dictionary";
    private static final String HEADS_PREFIX = "heads";

    /** More than an {@link EntryArena} can hold. */
    private static final int MAX_ENTRY_COUNT = PagedMemory.MAX_BYTES / EntryArena.computeEntryBytes(1);

    public static DictionaryState createEmpty(int streamId, long id, long salt) {
        return new DictionaryState(
                streamId,
                Phase.OPEN,
                0,
                0,
                BlockFile.createEmpty(TEXTS_PREFIX, id, salt),
                List.of(),
                createHeadsFile(id, salt),
                0,
                NOT_FULL);
    }

    public static BlockFile createHeadsFile(long id, long salt) {
        return BlockFile.createEmpty(HEADS_PREFIX, id, salt);
    }

    public static DictionaryState read(ByteReader reader) {
        var state = new DictionaryState(
                reader.readVarInt(),
                reader.readEnum(Phase.class),
                reader.readVarInt(),
                reader.readCounter(),
                BlockFile.read(TEXTS_PREFIX, reader),
                reader.readList(Landmark::read),
                BlockFile.read(HEADS_PREFIX, reader),
                reader.readVarInt(),
                reader.readVarInt());
        if (state.entryCount > MAX_ENTRY_COUNT) {
            throw new MalformedDataException("a dictionary has entryCount=" + state.entryCount);
        }
        return state;
    }

    public void write(ByteWriter writer) {
        texts.write(writer.writeVarLong(streamId)
                .writeEnum(phase)
                .writeVarLong(entryCount)
                .writeVarLong(valueBytes));
        heads.write(writer.writeList(landmarks, Landmark::write));
        writer.writeVarLong(headsBlockNumber).writeVarLong(fullBlockNumber);
    }

    public boolean isRetired() {
        return phase == Phase.RETIRED;
    }

    public boolean isFull() {
        return fullBlockNumber != NOT_FULL;
    }

    /** Returns whether a new segment may use the dictionary. */
    public boolean canContinue() {
        return phase == Phase.OPEN && !isFull();
    }

    public long getId() {
        return texts.id();
    }

    /** Returns {@code ordinal}, or throws {@link MalformedDataException} if no entry has it. */
    public int requireOrdinal(long ordinal) {
        if (ordinal < 0 || ordinal >= entryCount) {
            throw new MalformedDataException(
                    "ordinal=%s is not in a dictionary with entryCount=%s".formatted(ordinal, entryCount));
        }
        return (int) ordinal;
    }

    public DictionaryState withHeads(BlockFile newHeads, int newBlockNumber) {
        return new DictionaryState(
                streamId, phase, entryCount, valueBytes, texts, landmarks, newHeads, newBlockNumber, fullBlockNumber);
    }

    /** Forgets the newest blocks, some of which are gone, and lets no further segment use the dictionary. */
    public DictionaryState withoutHeads() {
        return withHeads(createHeadsFile(getId(), texts.salt()), 0).withPhase(isRetired() ? phase : Phase.EXPIRING);
    }

    public DictionaryState withPhase(Phase newPhase) {
        return new DictionaryState(
                streamId, newPhase, entryCount, valueBytes, texts, landmarks, heads, headsBlockNumber, fullBlockNumber);
    }

    public DictionaryState withFullBlockNumber(int blockNumber) {
        return new DictionaryState(
                streamId, phase, entryCount, valueBytes, texts, landmarks, heads, headsBlockNumber, blockNumber);
    }

    DictionaryState withTexts(BlockFile newTexts, List<Landmark> newLandmarks, int newEntryCount, long newValueBytes) {
        return new DictionaryState(
                streamId,
                phase,
                newEntryCount,
                newValueBytes,
                newTexts,
                List.copyOf(newLandmarks),
                heads,
                headsBlockNumber,
                fullBlockNumber);
    }
}
