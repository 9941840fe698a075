package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.window.Lateness;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Whether a partition has applied {@link CommandType#ACTIVATE_RULES}, and the state that follows from it. Until then its
 * commands have the results of release 0.2.0 ({@code journal/bugs/clocks/late-events-and-sliding-limits.md}).
 */
public final class EvaluationRules {
    private static final long NO_TIME = -1;

    private final PartitionWindows windows;
    private boolean isActive;
    private long activationOffset;

    /** By stream: the log time since which its primary and local keys keep expired entries, or {@link #NO_TIME}. */
    private long[] startTimes = {};

    EvaluationRules(PartitionWindows windows) {
        this.windows = windows;
    }

    public static void writeActivation(ByteWriter entry) {
        CommandType.ACTIVATE_RULES.writeCommand(new byte[0], 0, 0, entry);
    }

    public boolean isActive() {
        return isActive;
    }

    /** Returns whether the command at {@code offset} was applied under the present rules. */
    public boolean wasActiveAt(long offset) {
        return isActive && offset > activationOffset;
    }

    /** {@code offset} and {@code logTime} are those of the previous entry. A repetition has no effect. */
    public void activateRules(long offset, long logTime) {
        if (!isActive) {
            isActive = true;
            activationOffset = offset;
            followSchema(logTime);
        }
    }

    /** Must follow each change of the schema. */
    public void followSchema(long logTime) {
        if (!isActive) {
            return;
        }
        long[] previousTimes = startTimes;
        startTimes = windows.getSchema().getStreams().stream()
                .mapToLong(stream -> {
                    long previousTime = stream.id() < previousTimes.length ? previousTimes[stream.id()] : NO_TIME;
                    return !hasSlidingGuard(stream) ? NO_TIME : previousTime == NO_TIME ? logTime : previousTime;
                })
                .toArray();
        configureStores();
    }

    /** Follows a step back of log time. The {@code TableClock}s then know which entries have been freed. */
    void limitStartTimes(long logTime) {
        for (int streamId = 0; streamId < startTimes.length; streamId++) {
            startTimes[streamId] = Math.min(startTimes[streamId], logTime);
        }
    }

    /**
     * Loads an aggregate of a primary or local key for a guarded event that is before {@code logTime}, or returns false if the
     * event cannot be checked. A sliding window is read at {@code eventTime}, so that it has the events of every window
     * that contains the event. An event from before the stream had such a guard is checked at that moment.
     */
    public boolean tryLoadAggregate(KeyWindows key, WindowKey keyValue, int aggregateId, long eventTime, long logTime) {
        int streamId = key.getDefinition().streamId();
        WindowStore store = key.getColumns().getStore();
        long asOf = logTime;
        if (store.keepsExpiredEntries()
                && key.getResults().getWindow(aggregateId) instanceof TimeWindow.Sliding window) {
            long checkTime = Math.min(Math.max(eventTime, startTimes[streamId]), logTime);
            long oldestTime = logTime - Lateness.computeMaxMillis(window.lengthMillis());
            long freedTime = window.getCutoff(oldestTime);
            if (lacksEvents(key, aggregateId, checkTime)
                    || (window.getCutoff(checkTime) < freedTime
                            && windows.getStatistics(streamId).getEarliestTime() <= freedTime)) {
                return false;
            }
            asOf = Math.max(checkTime, oldestTime);
            store.beginEarlierReads(window.lengthMillis(), logTime);
        }
        key.getResults().loadAggregate(aggregateId, keyValue, asOf);
        store.endEarlierReads();
        return true;
    }

    /** Returns the time up to which neither a read nor {@link #tryLoadAggregate} depends on the entries of {@code window}. */
    long getReadableCutoff(KeyWindows key, TimeWindow window, long logTime) {
        if (key.getColumns().getStore().keepsExpiredEntries() && window instanceof TimeWindow.Sliding sliding) {
            long oldestTime = logTime - Lateness.computeMaxMillis(sliding.lengthMillis());
            return window.getCutoff(
                    Math.max(oldestTime, startTimes[key.getDefinition().streamId()]));
        }
        return window.getCutoff(logTime);
    }

    /** Writes nothing before the activation. */
    public void writeCheckpoint(ByteWriter metadata) {
        if (isActive) {
            metadata.writeVarLong(activationOffset);
            Arrays.stream(startTimes).forEach(metadata::writeSignedVarLong);
        }
    }

    /** This section is the last of a checkpoint. */
    public void restoreCheckpoint(ByteReader metadata) {
        isActive = metadata.hasRemaining();
        if (isActive) {
            activationOffset = metadata.readVarLong();
            startTimes = new long[windows.getSchema().getStreams().size()];
            Arrays.setAll(startTimes, _ -> metadata.readSignedVarLong());
            configureStores();
        }
    }

    /** Returns whether the aggregate is incomplete at {@code time}, since it was added or log time was set back. */
    private static boolean lacksEvents(KeyWindows key, int aggregateId, long time) {
        List<SchemaProgress.IncompleteAggregate> incomplete = key.listIncompleteAggregates(time);
        String name = key.getDefinition().aggregateNames().get(aggregateId);
        return !incomplete.isEmpty()
                && incomplete.stream().anyMatch(aggregate -> aggregate.name().equals(name));
    }

    private void configureStores() {
        for (int streamId = 0; streamId < startTimes.length; streamId++) {
            boolean keepsEntries = startTimes[streamId] != NO_TIME;
            for (KeyWindows key : windows.listWindows(streamId)) {
                if (!key.getDefinition().isSecondary()) {
                    ColumnStore columns = key.getColumns();
                    columns.getStore().setKeepsExpiredEntries(keepsEntries);
                    columns.listCoverages().forEach(coverage -> coverage.setKeepsExpiredEntries(keepsEntries));
                }
            }
        }
    }

    private static boolean hasSlidingGuard(StreamDefinition stream) {
        return stream.decisions().stream()
                .filter(decision -> decision.target() == DecisionTarget.APPEND)
                .flatMap(decision -> decision.listMembers(Member.Variable.AGGREGATES).stream())
                .map(member -> stream.keys().get(member.keyIndex()).findAggregate(member.getUnqualifiedName()))
                .anyMatch(aggregate -> aggregate != null && aggregate.window() instanceof TimeWindow.Sliding);
    }
}
