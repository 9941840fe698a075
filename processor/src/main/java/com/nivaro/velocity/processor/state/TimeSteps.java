package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.window.TableClock;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The commands {@link CommandType#TIME_STEP} and {@link CommandType#HORIZON_LAG}, and the state that they change ({@code
 * journal/design/log-time.md}).
 */
public record TimeSteps(PartitionComponents components) {
    /** The time that operators have to correct clocks which the applications share with the nodes. */
    private static final long MIN_LAG_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

    public RetentionHorizon getHorizon() {
        return components.progress().getHorizon();
    }

    /** Writes a command that sets the lag of the horizon and, if {@code lowersHorizon}, sets it back to {@code time}. */
    public static void writeLagCommand(long lagMillis, long time, boolean lowersHorizon, ByteWriter entry) {
        int prefixOffset = CommandType.HORIZON_LAG.beginCommand(entry);
        entry.writeVarLong(lagMillis).writeVarLong(time).writeBoolean(lowersHorizon);
        SizePrefix.endContent(entry, prefixOffset);
    }

    public void applyLagCommand(ByteReader command) {
        long lagMillis = KeyWindows.requireValidTime(command.readVarLong());
        long time = KeyWindows.requireValidTime(command.readVarLong());
        getHorizon().setLag(lagMillis, time);
        if (command.readBoolean() && time < getHorizon().getTime(0)) {
            getHorizon().lowerTo(time, components.getSchema().getStreams(), this::getEarliestEventTime);
        }
    }

    /**
     * Returns a time to which the horizon may catch up, or 0. Every event from before the last jump has then been stored
     * for its whole retention, and an application's clock has reached that time.
     */
    public long findCatchUpTime() {
        long latestEventTime = 0;
        for (StreamDefinition stream : components.getSchema().getStreams()) {
            if (stream.hasRetention()) {
                if (getHorizon().getLagAgeMillis() < Math.max(stream.retentionMillis(), MIN_LAG_AGE_MILLIS)) {
                    return 0;
                }
                latestEventTime = Math.max(
                        latestEventTime,
                        components.windows().getStatistics(stream.id()).getLatestTime());
            }
        }
        return latestEventTime;
    }

    /** Returns whether a stream's events have expired through a time well after {@code eventTime}. */
    public boolean hasExpired(long eventTime) {
        return components.getSchema().getStreams().stream()
                .anyMatch(stream -> getHorizon().getExpiredTime(stream, 0) > eventTime + Limits.MAX_FUTURE_MILLIS);
    }

    /** Writes a step to {@code time}. Every earlier entry must have been applied. */
    public void writeCommand(long time, ByteWriter entry) {
        long logTime = components.progress().getLogTime();
        int prefixOffset = CommandType.TIME_STEP.beginCommand(entry);
        entry.writeVarLong(time);
        // Replicas that restored different checkpoints of 0.1.0 know the event times with different precision.
        if (time < logTime) {
            listClocks().forEach(clock -> entry.writeVarLong(clock.computeCompletionTime(logTime, time)));
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    public void applyCommand(ByteReader command) {
        ApplyProgress progress = components.progress();
        long time = KeyWindows.requireValidTime(command.readVarLong());
        if (time < progress.getLogTime()) {
            listClocks().forEach(clock -> clock.setCompletionTime(KeyWindows.requireValidTime(command.readVarLong())));
            components.windows().listCoverages().forEach(coverage -> coverage.recordRewind(progress.getLogTime()));
            for (StreamDefinition stream : components.getSchema().getStreams()) {
                components
                        .windows()
                        .recordDeletedTime(stream.id(), getHorizon().getExpiredTime(stream, progress.getLogTime()));
            }
            components.inputLog().recordRewind();
            progress.getHorizon().rewindTo(time, components.getSchema().hasRetention());
        } else {
            progress.getHorizon().pauseAt(time);
        }
        progress.setLogTime(time);
    }

    /** Returns the time from which no aggregate lacks events because log time was set back. */
    public long getCompletionTime() {
        return components.windows().getRewindCompletionTime();
    }

    void writeCheckpoint(ByteWriter metadata) {
        components.progress().getHorizon().writeCheckpoint(metadata);
        listClocks().forEach(clock -> clock.writeCheckpoint(metadata));
        components
                .windows()
                .listCoverages()
                .forEach(coverage -> metadata.writeSignedVarLong(coverage.getSkippedTime()));
    }

    /** Reads this section, or derives it for a checkpoint of 0.1.0. */
    void restoreCheckpoint(ByteReader metadata, boolean isV010Format) {
        if (!isV010Format) {
            components.progress().getHorizon().restoreCheckpoint(metadata);
            listClocks().forEach(clock -> clock.restoreCheckpoint(metadata));
            components
                    .windows()
                    .listCoverages()
                    .forEach(coverage -> coverage.setSkippedTime(metadata.readSignedVarLong()));
            return;
        }
        long logTime = components.progress().getLogTime();
        components.progress().getHorizon().advanceTo(logTime);
        for (StreamDefinition stream : components.getSchema().getStreams()) {
            for (KeyWindows key : components.windows().listWindows(stream.id())) {
                long latestTime = !key.getDefinition().isSecondary()
                        ? components.windows().getStatistics(stream.id()).getLatestTime()
                        : logTime + Limits.MAX_FUTURE_MILLIS;
                key.getColumns().getStore().listClocks().forEach(clock -> clock.assumeEventsThrough(latestTime));
            }
        }
    }

    /** Returns a lower bound. The statistics lack the events that a decision has rejected. */
    private long getEarliestEventTime(StreamDefinition stream) {
        return components.feed().getCount(stream.id()) > 0
                ? 0
                : components.windows().getStatistics(stream.id()).getEarliestTime();
    }

    private List<TableClock> listClocks() {
        return components.getSchema().getStreams().stream()
                .flatMap(stream -> components.windows().listWindows(stream.id()).stream())
                .flatMap(key -> key.getColumns().getStore().listClocks().stream())
                .toList();
    }
}
