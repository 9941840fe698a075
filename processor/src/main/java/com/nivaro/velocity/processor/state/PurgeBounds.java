package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.ReplayRanges;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.RecordPurge;
import com.nivaro.velocity.processor.format.Tombstones;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Computes the {@link RecordPurge} of each checkpoint of one replica. It is not stored: after a start it takes one more checkpoint. */
public final class PurgeBounds {
    /** A batch of probes or of a backfill that was prepared before an erasure can be logged shortly after it. */
    private static final long SETTLING_MILLIS = 10_000;

    private final PartitionComponents components;

    /** The last sequence number of each destination when {@link #markedOffset} was chosen. */
    private final long[] markedSequences;

    /** The tombstone that is settled once those deltas have been trimmed. */
    private long markedOffset;

    private long settledOffset;

    public PurgeBounds(PartitionComponents components, int partitionCount) {
        this.components = components;
        markedSequences = new long[partitionCount];
    }

    /** Call it after the checkpoint has expired its {@link ReplayRanges}. */
    public RecordPurge createPurge() {
        Tombstones tombstones = components.erasures().getTombstones();
        if (tombstones.isEmpty()) {
            return RecordPurge.NONE;
        }
        if (isMarkTrimmed()) {
            settledOffset = markedOffset;
            markTombstone(tombstones);
            settledOffset = isMarkTrimmed() ? markedOffset : settledOffset;
        }
        long releasedOffset = components.progress().getOffset();
        for (StreamDefinition stream : components.getSchema().getStreams()) {
            for (ReplayRanges.Range range :
                    components.windows().getReplayRanges(stream.id()).listRanges()) {
                releasedOffset = Math.min(releasedOffset, range.getFirstOffset() - 1);
            }
        }
        return new RecordPurge(tombstones, settledOffset, releasedOffset);
    }

    /** No purge removes the data of a tombstone before this is true. Log time can be set back. */
    public static boolean isSettled(Tombstones.Entry entry, long logTime) {
        return Math.abs(logTime - entry.logTime()) >= SETTLING_MILLIS;
    }

    private void markTombstone(Tombstones tombstones) {
        for (Tombstones.Entry entry : tombstones.listEntries().reversed()) {
            if (isSettled(entry, components.progress().getLogTime())) {
                markedOffset = entry.offset();
                Arrays.setAll(markedSequences, components.outbox()::getLastSequence);
                return;
            }
        }
    }

    private boolean isMarkTrimmed() {
        return IntStream.range(0, markedSequences.length)
                .allMatch(destination ->
                        components.outbox().getTrimmedSequence(destination) >= markedSequences[destination]);
    }
}
