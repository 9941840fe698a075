package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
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
 * @param firstBlockNumber the number of its first page among the segments of that dictionary. A rewritten segment without links has its number of block addresses here.
 * @param linkedPageCount the number of block addresses of a segment that only purges have rewritten, and otherwise 0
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
        int firstBlockNumber,
        int linkedPageCount,
        Extents extents) {
    public static final long UNKNOWN_TIME = 0;

    static final String FILE_PREFIX = "segment";

    /** No file has this id. */
    static final long NO_DICTIONARY = 0;

    /** In place of the {@code bool} that tells whether it is sealed, from feature level 3. */
    private static final int SEALED_WITH_LINKS = 2;

    static Segment read(ByteReader reader, boolean hasExtents) {
        BlockFile file = BlockFile.read(FILE_PREFIX, reader);
        SegmentKind kind = reader.readEnum(SegmentKind.class);
        int streamId = reader.readVarInt();
        int form = reader.readByte();
        if (form > SEALED_WITH_LINKS) {
            throw new MalformedDataException("the segment with id=%s has form=%s".formatted(file.id(), form));
        }
        return new Segment(
                file,
                kind,
                streamId,
                form > 0,
                reader.readCounter(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readCounter(),
                reader.readVarInt(),
                form == SEALED_WITH_LINKS ? reader.readVarInt() : 0,
                hasExtents ? Extents.read(reader) : Extents.NONE);
    }

    public long id() {
        return file.id();
    }

    /** Returns the number of its block addresses that are in use. */
    public int pageCount() {
        if (linkedPageCount > 0) {
            return linkedPageCount;
        }
        return isRewritten() ? firstBlockNumber : file.getEndPage();
    }

    /** Returns whether its rows have their original form, links and sort keys, which holds unless expiry has rewritten it. */
    boolean hasLinks() {
        return !isRewritten() || linkedPageCount > 0;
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
                firstBlockNumber,
                linkedPageCount,
                extents);
    }

    public long byteCount() {
        return file.getCommittedBytes() + file.tail().length;
    }

    void write(ByteWriter writer, boolean hasExtents) {
        file.write(writer);
        writer.writeEnum(kind)
                .writeVarLong(streamId)
                .writeByte(linkedPageCount > 0 ? SEALED_WITH_LINKS : isSealed ? 1 : 0)
                .writeVarLong(recordCount);
        writer.writeVarLong(highestTime).writeVarLong(createdTime).writeVarLong(appendedTime);
        writer.writeVarLong(startOffset)
                .writeVarLong(endOffset)
                .writeVarLong(dictionaryId)
                .writeVarLong(firstBlockNumber);
        if (linkedPageCount > 0) {
            writer.writeVarLong(linkedPageCount);
        }
        if (hasExtents) {
            extents.write(writer);
        }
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
                firstBlockNumber,
                linkedPageCount,
                extents);
    }

    Segment withExtents(Extents newExtents) {
        return new Segment(
                file,
                kind,
                streamId,
                isSealed,
                recordCount,
                highestTime,
                createdTime,
                appendedTime,
                startOffset,
                endOffset,
                dictionaryId,
                firstBlockNumber,
                linkedPageCount,
                newExtents);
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
                pageCount(),
                0,
                extents.dropChecksums());
    }

    /** The new file keeps the dictionary, and all rows of each key that it has, so links stay valid. */
    Segment withPurgedFile(BlockFile newFile, long newRecordCount, Extents newExtents) {
        if (!hasLinks()) {
            return withRewrittenFile(newFile, newRecordCount, true);
        }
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
                dictionaryId,
                firstBlockNumber,
                pageCount(),
                newExtents);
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
                firstBlockNumber,
                linkedPageCount,
                extents);
    }
}
