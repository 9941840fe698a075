package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Timelines;

/** The position and the log time of the last applied command. */
final class ApplyProgress {
    private final RetentionHorizon horizon = new RetentionHorizon();
    private long epoch;
    private long offset;
    private long logTime;

    long getEpoch() {
        return epoch;
    }

    long getOffset() {
        return offset;
    }

    long getLogTime() {
        return logTime;
    }

    void advanceLogTime(long entryTime) {
        logTime = Math.max(logTime, entryTime);
        horizon.advanceTo(logTime);
    }

    /** Only a {@link CommandType#TIME_STEP} can make log time go back. */
    void setLogTime(long time) {
        logTime = time;
    }

    RetentionHorizon getHorizon() {
        return horizon;
    }

    void advancePosition(long entryEpoch) {
        if (entryEpoch != epoch) {
            offset += Timelines.getOffsetGap(epoch, entryEpoch);
            epoch = entryEpoch;
        }
        offset++;
    }

    void writePosition(ByteWriter writer) {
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
