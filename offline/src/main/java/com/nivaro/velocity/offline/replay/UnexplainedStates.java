package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.BitSet;
import java.util.TreeMap;

/**
 * Notices that an export lacks rows although it does not say so, like one of release 0.4.0 with {@code --from}: an outcome changes
 * beside a value that no earlier row has set. A schema with another default looks the same, but no key then shows that default.
 */
final class UnexplainedStates {
    private final StreamDefinition stream;
    private final TreeMap<Integer, Long> firstRowsByFieldId = new TreeMap<>();
    private final BitSet confirmedDefaultIds = new BitSet();

    UnexplainedStates(StreamDefinition stream) {
        this.stream = stream;
    }

    void addRow(ReplayRow row) {
        row.confirmedDefaultIds.forEach(confirmedDefaultIds::set);
        if (row.isWritten && row.recordedReason != null && !row.recordedReason.equals(row.reason)) {
            row.unexplainedFieldIds.forEach(id -> firstRowsByFieldId.putIfAbsent(id, row.number));
        }
    }

    /** Follows the last row. Throws {@link IllegalArgumentException} if some features may lack key state. */
    void requireNone(String rowNoun) {
        firstRowsByFieldId.forEach((id, number) -> {
            FieldDefinition field = stream.stateFields().get(id);
            if (confirmedDefaultIds.get(id) || !field.hasDefault() || field.type() == FieldType.BOOL) {
                throw new IllegalArgumentException(
                        ("%1$s %2$s has another outcome than recorded, and shows a value of the state %3$s that no earlier row has set."
                                        + " Export the stream again, and remove no rows. If the schema has changed that field's default or"
                                        + " updates, drop the column _state__%3$s")
                                .formatted(rowNoun, number, field.name()));
            }
        });
    }
}
