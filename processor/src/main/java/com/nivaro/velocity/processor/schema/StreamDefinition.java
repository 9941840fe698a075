package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;

/** A stream of events. The index of a field, key or decision is its id, and the first key is the primary key. */
public record StreamDefinition(
        int id,
        String name,
        List<FieldDefinition> fields,
        List<KeyDefinition> keys,
        List<DecisionDefinition> decisions) {

    public KeyDefinition getPrimaryKey() {
        return keys.getFirst();
    }

    SchemaDescriptor.Stream toDescriptor() {
        return new SchemaDescriptor.Stream(
                name,
                fields.stream().map(FieldDefinition::toDescriptor).toList(),
                keys.stream().map(KeyDefinition::toDescriptor).toList(),
                decisions.stream().map(DecisionDefinition::toDescriptor).toList());
    }
}
