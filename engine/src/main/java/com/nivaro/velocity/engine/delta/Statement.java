package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The reusable header of what one source tells one subscriber: the items that follow announce all deltas for the
 * subscriber's destinations that the commands after {@link #startOffset} and through {@link #endOffset} have produced.
 * That is the same on all replicas of the source, so a subscriber can continue one replica's statements with another's.
 * A <em>summary</em> starts at offset 0.
 *
 * <p>An item is a tag, a notice of {@code NewRuns} and, if the tag says so, the run. {@link #END_TAG} ends the items.
 */
final class Statement {
    static final int END_TAG = 0;

    int source;
    long startOffset;
    long endOffset;

    /** The revision that a destination needs to read the runs. */
    long schemaVersion;

    /** Unless it is {@link Instants#NEVER}: everything acknowledged before this round started is at or before the end. */
    long provenRound;

    static int createTag(int destination, boolean hasRun) {
        return (destination + 1) << 1 | (hasRun ? 1 : 0);
    }

    static int getDestination(int tag) {
        return (tag >>> 1) - 1;
    }

    static boolean hasRun(int tag) {
        return (tag & 1) != 0;
    }

    void read(ShardContext context, ByteReader body) {
        source = context.readPartition(body);
        startOffset = body.readCounter();
        endOffset = startOffset + body.readCounter();
        schemaVersion = body.readCounter();
        provenRound = body.readBoolean() ? body.readLong() : Instants.NEVER;
    }

    void write(ByteWriter body) {
        body.writeVarLong(source).writeVarLong(startOffset).writeVarLong(endOffset - startOffset);
        body.writeVarLong(schemaVersion).writeBoolean(provenRound != Instants.NEVER);
        if (provenRound != Instants.NEVER) {
            body.writeLong(provenRound);
        }
    }
}
