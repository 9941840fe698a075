package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The body of {@link FrameType#READ_LOG}: asks for the applied entries after the one at {@code afterIndex} in {@code afterEpoch}. */
public record LogRequest(Mode mode, long afterIndex, long afterEpoch) {
    public static final LogRequest START = new LogRequest(Mode.START, 0, 0);

    /** The ordinal is sent. */
    public enum Mode {
        /** After a freshness round, answers with the applied position and no entries. */
        START,
        /** Answers after a freshness round. */
        BARRIER,
        /** Answers at once. It follows a page of the same replica that has ended before its applied index. */
        CONTINUE
    }

    public static LogRequest read(ByteReader reader) {
        LogRequest request = new LogRequest(reader.readEnum(Mode.class), reader.readCounter(), reader.readCounter());
        reader.requireEnd();
        return request;
    }

    public ByteWriter write(ByteWriter writer) {
        writer.writeEnum(mode);
        return writer.writeVarLong(afterIndex).writeVarLong(afterEpoch);
    }
}
