package com.nivaro.velocity.raft;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;

/** Identifies an entry, and with it the whole log up to that entry. */
record LogPosition(long index, long epoch) {
    static final LogPosition START = new LogPosition(0, 0);

    static LogPosition read(ByteReader reader) {
        return new LogPosition(Message.readNumber(reader), Message.readNumber(reader));
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(index).writeVarLong(epoch);
    }

    /** Returns whether a log that ends here is more up to date than one that ends at {@code other}. */
    boolean isAfter(LogPosition other) {
        return epoch != other.epoch ? epoch > other.epoch : index > other.index;
    }
}
