package com.nivaro.velocity.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of {@link Aggregates} as objects. {@code values} has the indexes of {@code names}, and never changes. */
record DecodedAggregates(
        List<String> names, @Nullable Object[] values, List<String> cappedNames, List<String> incompleteNames) {
    static void visitValue(String name, @Nullable Object value, Aggregates.Visitor visitor) {
        if (value instanceof Long number) {
            visitor.visitLong(name, number);
        } else if (value instanceof Double number) {
            visitor.visitDouble(name, number);
        } else {
            visitor.visitObject(name, value);
        }
    }

    void visitValues(Aggregates.Visitor visitor) {
        for (int index = 0; index < values.length; index++) {
            String name = names.get(index);
            if (incompleteNames.contains(name)) {
                visitor.visitIncomplete(name);
            }
            if (cappedNames.contains(name)) {
                visitor.visitCapped(name);
            }
            visitValue(name, values[index], visitor);
        }
    }
}
