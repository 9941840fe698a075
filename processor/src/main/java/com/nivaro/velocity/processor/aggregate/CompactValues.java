package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;

/**
 * A shorter form of the {@code aggregates} encoding, which needs no schema to be expanded. A value starts with a {@code var}
 * of (payload × 4 + kind).
 */
final class CompactValues {
    private static final int KIND_BITS = 2;

    /** The payload is the integer. */
    private static final int KIND_INTEGER = 0;

    /** The payload is the time of the values minus the integer. */
    private static final int KIND_AGE = 1;

    /** The payload is the count of an average, and its {@code signed} sum follows. */
    private static final int KIND_AVERAGE = 2;

    /** The payload is the length of the value in the {@code aggregates} encoding, which follows. */
    private static final int KIND_VERBATIM = 3;

    private CompactValues() {}

    /** Returns whether {@code number} can be an argument of {@link #writeInteger}, or the count of an average. */
    static boolean isPayload(long number) {
        return number >>> (Long.SIZE - KIND_BITS) == 0;
    }

    static void writeInteger(long value, long asOf, ByteWriter writer) {
        boolean isAge = value <= asOf && value > asOf >> 1;
        writer.writeVarLong(isAge ? (asOf - value) << KIND_BITS | KIND_AGE : value << KIND_BITS | KIND_INTEGER);
    }

    static void writeAverage(long sum, long count, ByteWriter writer) {
        writer.writeVarLong(count << KIND_BITS | KIND_AVERAGE).writeSignedVarLong(sum);
    }

    static void writeVerbatim(ByteWriter value, ByteWriter writer) {
        writer.writeVarLong((long) value.getSize() << KIND_BITS | KIND_VERBATIM)
                .writeBytes(value.getArray(), 0, value.getSize());
    }

    /** Consumes a {@code var} count and that many values, and writes them in the {@code aggregates} encoding. */
    static void expandValues(ByteReader values, long asOf, ByteWriter answer) {
        int valueCount = values.readCount();
        answer.writeVarLong(valueCount);
        for (int index = 0; index < valueCount; index++) {
            long header = values.readVarLong();
            long payload = header >>> KIND_BITS;
            switch ((int) header & ((1 << KIND_BITS) - 1)) {
                case KIND_INTEGER -> AggregateValues.writeInteger(answer, payload, 0);
                case KIND_AGE -> AggregateValues.writeInteger(answer, asOf - payload, 0);
                case KIND_AVERAGE ->
                    AggregateValues.writeDouble(answer, (double) values.readSignedVarLong() / (double) payload);
                default -> answer.writeBytes(values.getArray(), values.skipBytes((int) payload), (int) payload);
            }
        }
    }
}
