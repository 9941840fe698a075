package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.BitSet;
import java.util.function.Predicate;

/**
 * Marks the added columns of secondary keys whose backfill an accepted data loss has damaged. A source that went back
 * sends events again, and a destination that went back lacks events that the source will not send again. Neither can be
 * corrected in place, so a damaged column shows no events until the metadata group replaces it by an empty one.
 */
public final class BackfillLossDetector {
    private final PartitionWindows windows;
    private final int partitionCount;

    /** The sources whose last deltas were skipped. Those may have belonged to columns that do not exist here yet. */
    private final BitSet skippedSources = new BitSet();

    public BackfillLossDetector(int partitionCount, PartitionWindows windows) {
        this.windows = windows;
        this.partitionCount = partitionCount;
    }

    /** A run is logged only at the schema revision of its source, which covers all earlier deltas too. */
    void recordDelivery(int source) {
        if (!skippedSources.isEmpty()) {
            skippedSources.clear(source);
        }
    }

    /** Follows the deltas of a run that starts a timeline or can advance a backfill. */
    void checkRun(DeltaRun run) {
        if (run.startsTimeline()) {
            // The source has lost the deltas after previousSequence.
            markColumns(coverage -> coverage.getBackfillSequence(run.source) > run.previousSequence);
        }
        windows.completeBatch(run.source, run.lastSequence);
    }

    /** Follows a {@code CommandType#SKIP_DELTAS}. If it skips the start of a timeline, the source's loss is unknown. */
    void checkSkip(int source, long deliveredSequence, long skippedSequence, long logTime) {
        boolean skipsTimelineStart =
                Timelines.getSequenceBase(skippedSequence) > Timelines.getSequenceBase(deliveredSequence);
        markColumns(coverage -> coverage.lacksEventsOf(source, logTime)
                || (skipsTimelineStart && coverage.getBackfillSequence(source) > 0));
        skippedSources.set(source);
    }

    public void checkAddedColumn(Coverage coverage) {
        if (!skippedSources.isEmpty()) {
            windows.markDamaged(coverage);
        }
    }

    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeSizedBytes(skippedSources.toByteArray());
        for (Coverage coverage : windows.listSecondaryCoverages()) {
            metadata.writeBoolean(coverage.isDamaged());
            for (int source = 0; source < partitionCount; source++) {
                metadata.writeVarLong(coverage.getBackfillSequence(source));
            }
        }
    }

    public void restoreCheckpoint(ByteReader metadata) {
        skippedSources.or(BitSet.valueOf(metadata.readSizedBytes()));
        for (Coverage coverage : windows.listSecondaryCoverages()) {
            if (metadata.readBoolean()) {
                windows.markDamaged(coverage);
            }
            for (int source = 0; source < partitionCount; source++) {
                coverage.setBackfillSequence(source, metadata.readVarLong());
            }
        }
    }

    private void markColumns(Predicate<Coverage> isDamaged) {
        windows.listSecondaryCoverages().stream().filter(isDamaged).forEach(windows::markDamaged);
    }
}
