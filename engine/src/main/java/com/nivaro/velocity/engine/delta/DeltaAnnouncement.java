package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The reusable header of what one source tells one subscriber: the items that follow announce all deltas for the
 * subscriber's destinations that the commands after {@link #startOffset} and through {@link #endOffset} have produced.
 * That is the same on all replicas of the source, so a subscriber can continue one replica's announcements with another's.
 * A <em>summary</em> starts at offset 0.
 *
 * <p>The header ends with the {@code i32} size of the items, each of which is a {@code RunEntry}.
 */
final class DeltaAnnouncement {
    private static final int HAS_PROVEN_ROUND = 1;
    private static final int HAS_LOST_OFFSETS = 2;

    int source;
    long startOffset;
    long endOffset;

    /** The revision that a destination needs to read the runs. */
    long schemaVersion;

    /** Unless it is {@link Instants#NEVER}: everything acknowledged before this round started is at or before the end. */
    long provenRound;

    /** What the source has skipped, if anything. A summary has it, and so has an announcement that crosses a recorded gap. */
    @Nullable
    LostOffsets lostOffsets;

    /** Advances {@code body} past the announcement, and wraps {@code items} around its items. */
    void read(ShardContext context, ByteReader body, ByteReader items) {
        source = context.readPartition(body);
        startOffset = body.readCounter();
        endOffset = startOffset + body.readCounter();
        schemaVersion = body.readCounter();
        int flags = body.readByte();
        if (flags > (HAS_PROVEN_ROUND | HAS_LOST_OFFSETS)) {
            throw new MalformedDataException("announcement flags=%s are unknown".formatted(flags));
        }
        provenRound = (flags & HAS_PROVEN_ROUND) != 0 ? body.readLong() : Instants.NEVER;
        lostOffsets = (flags & HAS_LOST_OFFSETS) != 0 ? LostOffsets.read(body) : null;
        body.readFrame(items);
    }

    /** Returns the offset to pass to {@link ByteWriter#endLengthPrefix} after the items. */
    int writeHeader(ByteWriter body) {
        body.writeVarLong(source).writeVarLong(startOffset).writeVarLong(endOffset - startOffset);
        body.writeVarLong(schemaVersion)
                .writeByte((provenRound != Instants.NEVER ? HAS_PROVEN_ROUND : 0)
                        | (lostOffsets != null ? HAS_LOST_OFFSETS : 0));
        if (provenRound != Instants.NEVER) {
            body.writeLong(provenRound);
        }
        if (lostOffsets != null) {
            lostOffsets.write(body);
        }
        return body.beginLengthPrefix();
    }
}
