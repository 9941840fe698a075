package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.apply.DecisionApplier;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row on its way through a replay. Each stage sets its members before the next reads them. */
final class ReplayRow {
    private static final byte[] EMPTY = {};
    private static final byte[][] NO_VALUES = {};

    final long number;
    FrameType type = FrameType.APPEND;
    byte[] body = EMPTY;
    int partition;
    int decisionIndex = StreamDefinition.NO_DECISION;
    long logTime;

    /** The keys of the feature set that an event has; see {@link RowKeys}. */
    byte[] keys = EMPTY;

    /** A bit for each partition that has one of its secondary {@link #keys}. */
    long readPartitions;

    /** See {@link InputRow#recordedReason}. */
    @Nullable
    String recordedReason;

    /** The row's own guard or decision, which {@code --decision} does not replace. */
    int recordedDecisionIndex = StreamDefinition.NO_DECISION;

    /** The outcome that an event gets if its guard can no longer check it, or null to reject it then. */
    @Nullable
    String reasonIfLate;

    /** By id, each field of {@link InputRow#state} with its header. It is empty for a default. */
    byte[] @Nullable [] state = NO_VALUES;

    /** The same for {@link InputRow#newValues}. */
    byte[] @Nullable [] newValues = NO_VALUES;

    /** See {@link InputRow}. */
    boolean mayLackState;

    /** See {@link InputRow}. */
    long lowestEventTime;

    /** Of the state fields that no earlier row has set for this key, those that the row shows with their defaults. */
    List<Integer> confirmedDefaultIds = List.of();

    /** And those that it shows with other values. */
    List<Integer> unexplainedFieldIds = List.of();

    /** See {@link RecordedStates}. */
    boolean hasUnknownState;

    /** See {@link InputRow}. */
    boolean isWritten = true;

    /** Whether it is a decision on an event that the cluster had, and the file has not. It keeps its recorded outcome. */
    boolean lacksEvent;

    @Nullable
    VelocityException rejection;

    boolean isDuplicate;

    /** Empty for an approval, and without a decision. */
    String reason = "";

    /** For each primary or local key, its {@code var} index in the feature set and its {@code aggregates} from before the event. */
    byte[] ownValues = EMPTY;

    /** By index in the feature set, the {@code aggregates} of each secondary key from before the event. */
    byte[] @Nullable [] secondaryValues = NO_VALUES;

    /** For each delta, its {@code var} destination and its window input. */
    byte[] deltas = EMPTY;

    /** A bit for each destination. */
    long deltaPartitions;

    ReplayRow(long number) {
        this.number = number;
    }

    boolean isEvent() {
        return type != FrameType.DECIDE;
    }

    boolean isTooLateForGuard() {
        return rejection != null && DecisionApplier.LATE_EVENT_MESSAGE.equals(rejection.getMessage());
    }

    /** Makes this guarded append one that gets {@code keptReason} without a check of its conditions. */
    void keepOutcome(String keptReason) {
        type = FrameType.APPEND_WITH_OUTCOME;
        body = new RecordedOutcome(keptReason, null)
                .write(new ByteWriter())
                .writeBytes(body)
                .toByteArray();
    }

    boolean isApplied() {
        return rejection == null && !isDuplicate;
    }
}
