package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.ArrayList;
import java.util.List;

/**
 * The end of a stored answer that has a string in the form of a UUID: the list of the {@code var} ids whose values are
 * hashes. The schema at the time of a replay may define those ids differently.
 */
final class AnswerHashIds {
    private AnswerHashIds() {}

    /** {@code answer} ends with the {@code aggregates} of {@code key}, which start at {@code aggregatesOffset}. */
    static void writeIds(KeyDefinition key, ByteWriter answer, int aggregatesOffset) {
        if (key.aggregates().stream().noneMatch(aggregate -> aggregate.getValueClass() == String.class)) {
            return;
        }
        ByteReader values = new ByteReader(answer.getArray(), aggregatesOffset, answer.getSize() - aggregatesOffset);
        List<Integer> hashIds = new ArrayList<>();
        boolean hasUuid = false;
        for (int id = 0, count = values.readCount(); id < count; id++) {
            Object value = AggregateValues.read(values);
            if ((value instanceof AggregateValues.Incomplete incomplete ? incomplete.value() : value)
                            instanceof String text
                    && isUuid(text)) {
                hasUuid = true;
                AggregateDefinition aggregate =
                        key.findAggregate(key.aggregateNames().get(id));
                FieldDefinition field = aggregate == null ? null : aggregate.field();
                if (field != null && field.sensitive()) {
                    hashIds.add(id);
                }
            }
        }
        if (hasUuid) {
            answer.writeList(hashIds, (id, out) -> out.writeVarLong(id));
        }
    }

    private static boolean isUuid(String text) {
        ByteWriter packed = new ByteWriter();
        PackedText.write(packed, text);
        return PackedText.isUuidNext(new ByteReader(packed.getArray(), 0, packed.getSize()));
    }
}
