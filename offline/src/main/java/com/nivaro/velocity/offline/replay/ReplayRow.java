package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row on its way through a replay. Each stage sets its members before the next reads them. */
final class ReplayRow {
    /** A key of the feature set that the event has. */
    static final class KeyRead {
        final int setIndex;
        final int partition;
        final boolean isSecondary;

        /** The body of a {@code READ_AGGREGATES} after its bounds. */
        final byte[] request;

        /** Starts with the {@code aggregates} from before the event. */
        byte[] answer = {};

        KeyRead(int setIndex, int partition, boolean isSecondary, byte[] request) {
            this.setIndex = setIndex;
            this.partition = partition;
            this.isSecondary = isSecondary;
            this.request = request;
        }
    }

    /** What the row has added to the outbox for one partition. */
    record DeltaBatch(int destination, byte[] content) {}

    final long number;
    FrameType type = FrameType.APPEND;
    byte[] body = {};
    int partition;
    int decisionIndex = StreamDefinition.NO_DECISION;
    long logTime;
    List<KeyRead> reads = List.of();

    /** See {@link InputRow#recordedReason}. */
    @Nullable
    String recordedReason;

    @Nullable
    VelocityException rejection;

    boolean isDuplicate;

    /** Empty for an approval, and without a decision. */
    String reason = "";

    List<DeltaBatch> deltas = List.of();

    ReplayRow(long number) {
        this.number = number;
    }

    boolean isEvent() {
        return type != FrameType.DECIDE;
    }

    boolean isApplied() {
        return rejection == null && !isDuplicate;
    }
}
