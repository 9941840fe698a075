package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;

/**
 * A committed segment.
 *
 * @param streamId 0 unless {@code kind} is per stream
 * @param highestTime the highest event or conflict time of its events or answers, or the highest source offset of its outbox blocks
 * @param createdTime the log time of its first append. For events it is {@link #UNKNOWN_TIME} after a migration or a
 *     shortened retention, and after a search for expired events it is a lower bound of the times that had not expired.
 *     A migrated permanent segment has {@link #UNKNOWN_TIME} while it may have outcomes that expire.
 * @param appendedTime the log time of its last append, which no answer's {@code as_of} exceeds
 * @param startOffset its first versions of events have log offsets from here to below {@code endOffset}
 * @param dictionaryId the dictionary of a segment of events, unless it has been rewritten with inline texts
 * @param firstBlockNumber the number of its first page among the segments of that dictionary. A rewritten segment has its number of block addresses here.
 */
public record Segment(
        BlockFile file,
        SegmentKind kind,
        int streamId,
        boolean isSealed,
        long recordCount,
        long highestTime,
        long createdTime,
        long appendedTime,
        long startOffset,
        long endOffset,
        long dictionaryId,
        int firstBlockNumber) {
    public static final long UNKNOWN_TIME = 0;

    static final String FILE_PREFIX = "segment";

    /** No file has this id. */
    static final long NO_DICTIONARY = 0;

    static Segment read(ByteReader reader) {
        return new Segment(
                BlockFile.read(FILE_PREFIX, reader),
                reader.readEnum(SegmentKind.class),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readCounter(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readCounter(),
                reader.readVarInt());
    }

    public long id() {
        return file.id();
    }

    /** Returns the number of its block addresses that are in use. */
    public int pageCount() {
        return isRewritten() ? firstBlockNumber : file.getEndPage();
    }

    /** Returns whether the file has the format of {@link PackedBlocks}. */
    public boolean isRewritten() {
        return file.generation() > 0;
    }

    public Segment withCreatedTime(long time) {
        return new Segment(
                file,
                kind,
                streamId,
                isSealed,
                recordCount,
                highestTime,
                time,
                appendedTime,
                startOffset,
                endOffset,
                dictionaryId,
                firstBlockNumber);
    }

    public long byteCount() {
        return file.getCommittedBytes() + file.tail().length;
    }

    void write(ByteWriter writer) {
        file.write(writer);
        writer.writeEnum(kind).writeVarLong(streamId).writeBoolean(isSealed).writeVarLong(recordCount);
        writer.writeVarLong(highestTime).writeVarLong(createdTime).writeVarLong(appendedTime);
        writer.writeVarLong(startOffset)
                .writeVarLong(endOffset)
                .writeVarLong(dictionaryId)
                .writeVarLong(firstBlockNumber);
    }

    boolean hasEvents(int eventStreamId) {
        return kind == SegmentKind.EVENTS && streamId == eventStreamId;
    }

    int getEndBlockNumber() {
        return firstBlockNumber + file.getEndPage();
    }

    Segment withFile(BlockFile newFile, boolean isNowSealed) {
        return new Segment(
                newFile,
                kind,
                streamId,
                isNowSealed,
                recordCount,
                highestTime,
                createdTime,
                appendedTime,
                startOffset,
                endOffset,
                dictionaryId,
                firstBlockNumber);
    }

    Segment withRewrittenFile(BlockFile newFile, long newRecordCount, boolean keepsDictionary) {
        return new Segment(
                newFile,
                kind,
                streamId,
                true,
                newRecordCount,
                highestTime,
                createdTime,
                appendedTime,
                startOffset,
                endOffset,
                keepsDictionary ? dictionaryId : NO_DICTIONARY,
                pageCount());
    }

    Segment withRecords(long addedCount, long addedTime, long logTime, long newEndOffset) {
        return new Segment(
                file,
                kind,
                streamId,
                isSealed,
                recordCount + addedCount,
                Math.max(highestTime, addedTime),
                createdTime,
                Math.max(appendedTime, logTime),
                startOffset,
                newEndOffset,
                dictionaryId,
                firstBlockNumber);
    }
}
