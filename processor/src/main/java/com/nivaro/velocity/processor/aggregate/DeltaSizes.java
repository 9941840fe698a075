package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Limits;
import java.util.List;
import java.util.Objects;

/**
 * An upper bound of the deltas of one event of a stream. Each secondary key gets its own copy of the fields that it
 * reads, so the deltas can be thousands of times as large as the event.
 *
 * @param fixedBytes the headers, numbers, defaults and mutable strings of all deltas
 * @param textKeyCount the number of keys that read a string, and so may copy the whole event
 * @param keyFieldCount the number of fields of all secondary keys
 */
public record DeltaSizes(long fixedBytes, int textKeyCount, int keyFieldCount) {
    /** The length, stream, layout, column set, time and conditions. */
    private static final int HEADER_BYTES = 64;

    private static final int MAX_NUMBER_BYTES = 10;
    private static final int MAX_KEY_FIELD_BYTES = Limits.MAX_KEY_BYTES + 2;

    /** Covers the aggregates of a pending version too. */
    public static DeltaSizes create(Schema schema, StreamDefinition stream) {
        long fixedBytes = 0;
        int textKeyCount = 0;
        int keyFieldCount = 0;
        for (KeyDefinition key :
                stream.keys().stream().filter(KeyDefinition::isSecondary).toList()) {
            List<AggregateDefinition> aggregates = schema.getHistory().listAggregates(key);
            fixedBytes += MAX_NUMBER_BYTES
                    * aggregates.stream()
                            .filter(aggregate -> aggregate.value() != null)
                            .count();
            List<FieldDefinition> operands = aggregates.stream()
                    .map(aggregate -> aggregate.field())
                    .filter(Objects::nonNull)
                    .map(field -> stream.fields().get(field.id()))
                    .distinct()
                    .toList();
            fixedBytes += HEADER_BYTES + sumFixedBytes(key.fields()) + sumFixedBytes(operands);
            textKeyCount += operands.stream().anyMatch(FieldDefinition::isText) ? 1 : 0;
            keyFieldCount += key.fields().size();
        }
        return new DeltaSizes(fixedBytes, textKeyCount, keyFieldCount);
    }

    /** {@code eventBytes} is the size of the event's record key and of its fields as sent. */
    public long estimateBytes(int eventBytes) {
        return fixedBytes
                + (long) textKeyCount * eventBytes
                + (long) keyFieldCount * Math.min(eventBytes, MAX_KEY_FIELD_BYTES);
    }

    private static long sumFixedBytes(List<FieldDefinition> fields) {
        return fields.stream().mapToLong(DeltaSizes::getFixedBytes).sum();
    }

    private static int getFixedBytes(FieldDefinition field) {
        if (!field.isText()) {
            return MAX_NUMBER_BYTES;
        }
        byte[] defaultText = field.defaultText();
        return field.mutable() ? Limits.MAX_EVENT_BYTES : defaultText == null ? 1 : defaultText.length;
    }
}
