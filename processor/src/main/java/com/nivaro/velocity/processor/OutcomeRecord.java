package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Position;
import java.util.Arrays;

/** The value of an outcome's record and of its feed record: {@code u8} version, then the outcome as on the wire. */
final class OutcomeRecord {
    private static final int VERSION = 1;

    private OutcomeRecord() {}

    static byte[] encodeValue(ApplyProgress progress, DecisionBody body, DecisionEvaluator.Verdict verdict) {
        ByteWriter value = new ByteWriter(256).writeByte(VERSION);
        progress.writePosition(value);
        return value.writeVarLong(progress.getLogTime())
                .writeInt(body.array().length)
                .writeBytes(body.array())
                .writeBoolean(verdict.isApproved())
                .writeString(verdict.reason())
                .writeBytes(body.computeDecisionId())
                .writeInt(verdict.mutableFields().length)
                .writeBytes(verdict.mutableFields())
                .toByteArray();
    }

    /** Returns whether the outcome was decided for exactly the request {@code body}. */
    static boolean hasBody(byte[] value, DecisionBody body) {
        ByteReader reader = openValue(value);
        Position.read(reader, 0);
        reader.readVarLong();
        return Arrays.equals(reader.readBytes(reader.readInt()), body.array());
    }

    static void writeOutcome(byte[] value, ByteWriter answer) {
        ByteReader reader = openValue(value);
        answer.writeBytes(value, reader.getOffset(), reader.getRemaining());
    }

    private static ByteReader openValue(byte[] value) {
        return FormatVersions.readVersion(new ByteReader(value), VERSION, "outcome record");
    }
}
