package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Counts a partition's fences. Each says that some partition has lost bindings, so a later decision needs a check of its
 * binding that began after the fence. See {@code journal/bugs/idempotency/decisions-across-a-data-loss.md}.
 */
public final class DecisionFences {
    private long count;

    public void applyFence() {
        count++;
    }

    public long getCount() {
        return count;
    }

    /** This is the last positional member, and is omitted without a fence. */
    void writeCheckpoint(ByteWriter metadata) {
        if (count > 0) {
            metadata.writeVarLong(count);
        }
    }

    void restoreCheckpoint(ByteReader metadata) {
        count = metadata.hasRemaining() ? metadata.readVarLong() : 0;
    }
}
