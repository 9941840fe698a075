package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Identifies an entry, and with it the whole log up to that entry. */
public record LogPosition(long index, long epoch) {
    public static final LogPosition START = new LogPosition(0, 0);

    public static LogPosition read(ByteReader reader) {
        return new LogPosition(reader.readCounter(), reader.readCounter());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(index).writeVarLong(epoch);
    }

    /** Returns whether a log that ends here is more up to date than one that ends at {@code other}. */
    public boolean isAfter(LogPosition other) {
        return epoch != other.epoch ? epoch > other.epoch : index > other.index;
    }
}
