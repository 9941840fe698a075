package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * A reusable view of consecutive deltas of one type from one source to one destination: those that a part of one log entry has
 * produced. A run has the same header in the outbox, in messages and in the destination's log.
 *
 * <pre>
 * var source
 * var deltaCount × 16 + startsTimeline × 8 + hasChecksums × 4 + type
 * var lastSequence
 * var previousSequence, only if startsTimeline
 * var sourceOffset
 * i32 previousChecksum and i32 checksum, only if hasChecksums, which needs the second feature level
 * var length, and the deltas, each of which starts with its own var length
 * </pre>
 */
public final class DeltaRun {
    /** Loads the next run of a command's body into a view, as {@link #read} does. */
    public interface Decoder {
        DeltaRun readRun(DeltaRun view, ByteReader body);
    }

    public static final int NO_CHECKSUM = 0;

    private static final int HAS_CHECKSUMS = DeltaType.MAX_CODE + 1;
    private static final int STARTS_TIMELINE = 2 * HAS_CHECKSUMS;
    private static final int COUNT_SHIFT = 4;

    int source;
    DeltaType type = DeltaType.EVENT;
    int deltaCount;

    /** The number of the delta before the first. It is {@code lastSequence - deltaCount} unless a timeline starts. */
    long previousSequence;

    long lastSequence;

    /** The offset in the source partition of the command that produced the last delta, less 1 if the next run continues it. */
    long sourceOffset;

    /** Of all earlier deltas from the source to the destination, as the sending replica has produced them. */
    int previousChecksum;

    /** The same through this run, or {@link #NO_CHECKSUM}. */
    int checksum;

    private byte[] array = {};
    private int deltasOffset;
    private int deltasLength;

    public int getSource() {
        return source;
    }

    public long getPreviousSequence() {
        return previousSequence;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    /** Returns whether the deltas are tombstones, and no window inputs. */
    public boolean hasTombstones() {
        return type == DeltaType.TOMBSTONE;
    }

    public int getDeltaBytes() {
        return deltasLength;
    }

    /** Advances {@code reader} past one run, whose array must not change while this view is used. */
    public DeltaRun read(ByteReader reader) {
        source = reader.readVarInt();
        int flags = reader.readVarInt();
        type = DeltaType.fromCode(flags & DeltaType.MAX_CODE);
        deltaCount = flags >>> COUNT_SHIFT;
        lastSequence = reader.readCounter();
        previousSequence = (flags & STARTS_TIMELINE) == 0 ? lastSequence - deltaCount : reader.readCounter();
        sourceOffset = reader.readCounter();
        previousChecksum = (flags & HAS_CHECKSUMS) == 0 ? NO_CHECKSUM : reader.readInt();
        checksum = (flags & HAS_CHECKSUMS) == 0 ? NO_CHECKSUM : reader.readInt();
        if (deltaCount == 0 || previousSequence < 0 || previousSequence > lastSequence - deltaCount) {
            throw new MalformedDataException("delta run has deltaCount=%s, previousSequence=%s and lastSequence=%s"
                    .formatted(deltaCount, previousSequence, lastSequence));
        }
        return readDeltas(reader, reader.readVarInt());
    }

    /** Makes this a view of all remaining bytes of {@code deltas}: a run of any window inputs, without checksums. */
    public DeltaRun wrapRun(
            int source,
            long previousSequence,
            long lastSequence,
            int deltaCount,
            long sourceOffset,
            ByteReader deltas) {
        this.source = source;
        this.previousSequence = previousSequence;
        this.lastSequence = lastSequence;
        this.deltaCount = deltaCount;
        this.sourceOffset = sourceOffset;
        type = DeltaType.BACKFILL;
        previousChecksum = NO_CHECKSUM;
        checksum = NO_CHECKSUM;
        return readDeltas(deltas, deltas.getRemaining());
    }

    boolean startsTimeline() {
        return previousSequence != lastSequence - deltaCount;
    }

    ByteReader wrapDeltas(ByteReader reader) {
        return reader.wrap(array, deltasOffset, deltasLength);
    }

    /** Writes everything before the length of the deltas. */
    ByteWriter writeHeader(ByteWriter writer) {
        boolean hasChecksums = previousChecksum != NO_CHECKSUM || checksum != NO_CHECKSUM;
        int flags = deltaCount << COUNT_SHIFT
                | (startsTimeline() ? STARTS_TIMELINE : 0)
                | (hasChecksums ? HAS_CHECKSUMS : 0)
                | type.code;
        writer.writeVarLong(source).writeVarLong(flags).writeVarLong(lastSequence);
        if (startsTimeline()) {
            writer.writeVarLong(previousSequence);
        }
        writer.writeVarLong(sourceOffset);
        return hasChecksums ? writer.writeInt(previousChecksum).writeInt(checksum) : writer;
    }

    private DeltaRun readDeltas(ByteReader reader, int length) {
        array = reader.getArray();
        deltasLength = length;
        deltasOffset = reader.skipBytes(length);
        return this;
    }
}
