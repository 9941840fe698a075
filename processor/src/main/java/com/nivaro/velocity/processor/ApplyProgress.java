package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Timelines;

/** The position and the log time of the last applied command. */
final class ApplyProgress {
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
