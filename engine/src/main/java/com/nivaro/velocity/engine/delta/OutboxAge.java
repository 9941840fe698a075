package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.processor.PartitionState;

/**
 * A lower bound of the age of an outbox's oldest delta, without a timestamp per delta: it marks the end of the outbox,
 * and marks it again once everything before the mark has been trimmed.
 */
final class OutboxAge {
    private final long[] markedSequences;
    private boolean isMarked;
    private long markNanos;

    OutboxAge(int partitionCount) {
        markedSequences = new long[partitionCount];
    }

    void updateMark(PartitionState state, long nowNanos) {
        if (state.getOutboxBytes() == 0) {
            isMarked = false;
        } else if (!isMarked || isMarkTrimmed(state)) {
            isMarked = true;
            markNanos = nowNanos;
            for (int destination = 0; destination < markedSequences.length; destination++) {
                markedSequences[destination] = state.getLastDeltaSequence(destination);
            }
        }
    }

    long getAgeNanos(long nowNanos) {
        return isMarked ? nowNanos - markNanos : 0;
    }

    private boolean isMarkTrimmed(PartitionState state) {
        for (int destination = 0; destination < markedSequences.length; destination++) {
            if (state.getTrimmedSequence(destination) < markedSequences[destination]) {
                return false;
            }
        }
        return true;
    }
}
