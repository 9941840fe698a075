package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;
import java.util.Map;

/**
 * A decision on a stored event.
 *
 * @param requirements checked in order; the first that is false declines
 * @param updates by id of a mutable field; all are evaluated on the values before the update
 */
public record DecisionDefinition(
        String name,
        List<FieldDefinition> parameters,
        List<Requirement> requirements,
        Map<Integer, Expression> updates) {
    /** The reason of a decline because the target event is not stored. */
    public static final String EVENT_NOT_FOUND = "event_not_found";

    /** The reason of a decline because an expression overflowed, divided by zero or read an absent value. */
    public static final String EXPRESSION_ERROR = "expression_error";

    /** The reason of a decline because an updated value violates the limits of its field. */
    public static final String UPDATE_OUT_OF_RANGE = "update_out_of_range";

    /** A condition of approval, and the reason reported if it is false. */
    public record Requirement(Expression condition, String reason) {}

    SchemaDescriptor.Decision toDescriptor() {
        return new SchemaDescriptor.Decision(
                name, parameters.stream().map(FieldDefinition::toDescriptor).toList());
    }
}
