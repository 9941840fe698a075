package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The numbers of outcomes that the log itself proves to have been committed. Accepted data loss can keep later ones whose
 * numbers a lost owner has used again, so a cursor without epochs resumes at these.
 */
final class CommittedOutcomes {
    private List<Long> counts = List.of();

    // Of the oldest digest command that no later one has confirmed.
    private long digestOffset;
    private List<Long> digestCounts = List.of();

    List<Long> getCounts() {
        return counts;
    }

    /** An owner logs the first command of its epoch after everything before it has committed. */
    void confirmAll(List<Long> currentCounts) {
        counts = currentCounts;
        digestCounts = currentCounts;
        digestOffset = 0;
    }

    /** Applies a digest command at {@code offset}, whose owner had applied the one at {@code ownerOffset}. */
    void applyDigest(long offset, long ownerOffset, List<Long> currentCounts) {
        if (ownerOffset >= digestOffset) {
            counts = digestCounts;
            digestCounts = currentCounts;
            digestOffset = offset;
        }
    }

    void writeCheckpoint(ByteWriter metadata) {
        OutcomeCounts.write(digestCounts, OutcomeCounts.write(counts, metadata).writeVarLong(digestOffset));
    }

    void restoreCheckpoint(ByteReader metadata) {
        counts = OutcomeCounts.read(metadata);
        digestOffset = metadata.readCounter();
        digestCounts = OutcomeCounts.read(metadata);
    }
}
