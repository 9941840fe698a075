package com.nivaro.velocity.testkit.workload;

import com.nivaro.velocity.client.Event;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds the string fields of the workload's {@code extra_fields} to an event, the same on every retry. Thread-safe. */
public final class ExtraFields {
    private static final Pattern DECLARATION = Pattern.compile("(\\w+)=([1-9][0-9]{0,8})");

    record Field(String name, int valueCount) {}

    private final List<Field> fields;
    private final double unusualValueShare;

    ExtraFields(Workload workload) {
        fields = parseFields(workload.extraFields());
        unusualValueShare = workload.unusualValueShare();
    }

    static List<Field> parseFields(String declarations) {
        return Arrays.stream(declarations.split(" ", -1))
                .filter(declaration -> !declaration.isEmpty())
                .map(ExtraFields::parseField)
                .toList();
    }

    public Event addFields(Event event, Transaction transaction) {
        if (fields.isEmpty()) {
            return event;
        }
        SplittableRandom usualValues = new SplittableRandom(transaction.card());
        SplittableRandom random = new SplittableRandom(~transaction.index());
        for (Field field : fields) {
            int usualValue = usualValues.nextInt(field.valueCount());
            int value = random.nextDouble() < unusualValueShare ? random.nextInt(field.valueCount()) : usualValue;
            event = event.with(field.name(), Integer.toString(value));
        }
        return event;
    }

    private static Field parseField(String declaration) {
        Matcher matcher = DECLARATION.matcher(declaration);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "workload parameter extra_fields has '%s'; expected NAME=COUNT with a count from 1 to 999999999"
                            .formatted(declaration));
        }
        return new Field(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }
}
