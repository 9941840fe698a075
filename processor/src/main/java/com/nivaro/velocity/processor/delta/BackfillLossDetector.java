package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;

/**
 * Marks the added columns of secondary keys whose backfill an accepted data loss has damaged. A source that went back
 * sends events again, and a destination that went back lacks events that the source will not send again. Neither can be
 * corrected in place, so a damaged column shows no events until the metadata group replaces it by an empty one.
 */
public final class BackfillLossDetector {
    private final PartitionWindows windows;
    private final DeltaBatch header = new DeltaBatch();

    /** By source: the last delta that was delivered or skipped. */
    private final long[] sequenceBySource;

    /** The sources whose last deltas were skipped. Those may have belonged to columns that do not exist here yet. */
    private final BitSet skippedSources = new BitSet();

    public BackfillLossDetector(int partitionCount, PartitionWindows windows) {
        this.windows = windows;
        sequenceBySource = new long[partitionCount];
    }

    /** Follows the deltas of a {@code CommandType#DELIVER}. */
    public void checkDelivery(ByteReader command) {
        header.readHeader(command);
        int source = header.source;
        if (header.deltaCount > 0 && header.getLastSequence() > sequenceBySource[source]) {
            if (header.firstSequence > header.previousSequence + 1) {
                // The batch starts a timeline, so the source has lost the deltas after previousSequence.
                markColumns(coverage -> coverage.getBackfillSequence(source) > header.previousSequence);
            }
            // A batch is logged only at the schema revision of its source, which covers all earlier deltas too.
            skippedSources.clear(source);
            sequenceBySource[source] = header.getLastSequence();
        }
        windows.completeBatch(source, header.getLastSequence());
    }

    /** Follows a {@code CommandType#SKIP_DELTAS}. If it skips the start of a timeline, the source's loss is unknown. */
    public void checkSkip(ByteReader command, long logTime) {
        int source = command.readVarInt();
        long sequence = command.readVarLong();
        boolean skipsTimelineStart =
                Timelines.getSequenceBase(sequence) > Timelines.getSequenceBase(sequenceBySource[source]);
        markColumns(coverage -> coverage.lacksEventsOf(source, logTime)
                || (skipsTimelineStart && coverage.getBackfillSequence(source) > 0));
        skippedSources.set(source);
        sequenceBySource[source] = Math.max(sequenceBySource[source], sequence);
    }

    public void checkAddedColumn(Coverage coverage) {
        if (!skippedSources.isEmpty()) {
            coverage.markDamaged();
        }
    }

    public void writeCheckpoint(ByteWriter metadata) {
        Arrays.stream(sequenceBySource).forEach(metadata::writeVarLong);
        metadata.writeSizedBytes(skippedSources.toByteArray());
        for (Coverage coverage : windows.listSecondaryCoverages()) {
            metadata.writeBoolean(coverage.isDamaged());
            for (int source = 0; source < sequenceBySource.length; source++) {
                metadata.writeVarLong(coverage.getBackfillSequence(source));
            }
        }
    }

    public void restoreCheckpoint(ByteReader metadata) {
        Arrays.setAll(sequenceBySource, _ -> metadata.readVarLong());
        skippedSources.or(BitSet.valueOf(metadata.readSizedBytes()));
        for (Coverage coverage : windows.listSecondaryCoverages()) {
            if (metadata.readBoolean()) {
                coverage.markDamaged();
            }
            for (int source = 0; source < sequenceBySource.length; source++) {
                coverage.setBackfillSequence(source, metadata.readVarLong());
            }
        }
    }

    private void markColumns(Predicate<Coverage> isDamaged) {
        windows.listSecondaryCoverages().stream().filter(isDamaged).forEach(Coverage::markDamaged);
    }
}
