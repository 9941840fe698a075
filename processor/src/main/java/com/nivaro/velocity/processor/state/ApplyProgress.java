package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;

/** The position and the log time of the last applied command. */
public final class ApplyProgress {
    private final RetentionHorizon horizon = new RetentionHorizon();
    private final DecisionFences fences = new DecisionFences();
    private long epoch;
    private long offset;
    private long logTime;
    private long previousLogTime;
    private long entryTime;
    private boolean isTimeUncertain;
    private boolean keepsValues;

    public long getEpoch() {
        return epoch;
    }

    public long getOffset() {
        return offset;
    }

    public long getLogTime() {
        return logTime;
    }

    /** Returns the time that the entry being applied carries, which can be earlier than the log time. */
    public long getEntryTime() {
        return entryTime;
    }

    /** Returns the log time before the entry being applied. */
    public long getPreviousLogTime() {
        return previousLogTime;
    }

    public void advanceLogTime(long timeOfEntry) {
        previousLogTime = logTime;
        entryTime = timeOfEntry;
        isTimeUncertain = false;
        logTime = Math.max(logTime, entryTime);
        horizon.advanceTo(logTime);
    }

    /** Applies a {@code CommandType#UNCERTAIN_TIME}. */
    public void markTimeUncertain() {
        isTimeUncertain = true;
    }

    public boolean isTimeUncertain() {
        return isTimeUncertain;
    }

    /** Returns whether a {@code CommandType#KEEP_VALUES} precedes the command being applied. */
    public boolean keepsValues() {
        return keepsValues;
    }

    public void setKeepsValues(boolean value) {
        keepsValues = value;
    }

    /** Writes the loaded totals of {@code key}, marked as incomplete if the time of this entry is uncertain. */
    public void writeTotals(KeyWindows key, ByteWriter answer) {
        int offset = answer.getSize();
        key.writeTotals(answer);
        if (isTimeUncertain) {
            AggregateValues.markAllIncomplete(answer, offset);
        }
    }

    /** Only a {@code CommandType#TIME_STEP} can make log time go back. */
    void setLogTime(long time) {
        logTime = time;
    }

    public RetentionHorizon getHorizon() {
        return horizon;
    }

    public DecisionFences getFences() {
        return fences;
    }

    public void advancePosition(long entryEpoch, boolean hasActiveRules) {
        if (entryEpoch != epoch) {
            offset += Timelines.getOffsetGap(epoch, entryEpoch);
            offset += hasActiveRules ? Timelines.getElectionOffsetGap(epoch, entryEpoch) : 0;
            epoch = entryEpoch;
        }
        offset++;
    }

    /** Continues at the first offset of a new timeline. */
    public void setOffset(long firstOffset) {
        offset = firstOffset;
    }

    public void writePosition(ByteWriter writer) {
        writer.writeVarLong(epoch).writeVarLong(offset);
    }

    void writeCheckpoint(ByteWriter metadata) {
        writePosition(metadata);
        metadata.writeLong(logTime);
    }

    void restoreCheckpoint(ByteReader metadata) {
        epoch = metadata.readVarLong();
        offset = metadata.readVarLong();
        logTime = KeyWindows.requireValidTime(metadata.readLong());
    }
}
