package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.definition.EventValue;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.Members;
import com.nivaro.velocity.processor.expression.ComparisonDifferences;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses the aggregates of one stream. Those with the same {@code where} text share an {@link EventFilter}. */
final class AggregateParser {
    private static final int DEFAULT_CAP = 1000;
    private static final int MAX_CAP = 10_000_000;
    private static final String NOT_INVERTIBLE =
            "%s cannot depend on a mutable field; only count, sum, avg and stddev are corrected after an update";

    private final List<FieldDefinition> fields;
    private final Map<String, EventFilter> filtersBySource = new HashMap<>();

    AggregateParser(List<FieldDefinition> fields) {
        this.fields = fields;
    }

    AggregateDefinition parseAggregate(YamlValue aggregate) {
        AggregateFunction function = parseFunction(aggregate.getMember("function"));
        List<String> knownKeys = new ArrayList<>(List.of("function", "window", "resolution", "time_zone", "where"));
        if (function != AggregateFunction.COUNT) {
            knownKeys.addAll(1, List.of("field", "value"));
        }
        if (function == AggregateFunction.COUNT_DISTINCT) {
            knownKeys.add("cap");
        }
        aggregate.requireKnownKeys(knownKeys.toArray(String[]::new));
        EventValue value = function == AggregateFunction.COUNT ? null : parseValue(aggregate, function);
        return new AggregateDefinition(
                aggregate.name(),
                function,
                function == AggregateFunction.COUNT || value != null
                        ? null
                        : resolveField(aggregate.getMember("field"), function),
                value,
                parseFilter(aggregate.findMember("where"), function),
                WindowParser.parseWindow(aggregate),
                function == AggregateFunction.COUNT_DISTINCT ? parseCap(aggregate.findMember("cap")) : 0);
    }

    private static AggregateFunction parseFunction(YamlValue name) {
        for (AggregateFunction function : AggregateFunction.values()) {
            if (function.getSchemaName().equals(name.getText())) {
                return function;
            }
        }
        String knownNames = Arrays.stream(AggregateFunction.values())
                .map(AggregateFunction::getSchemaName)
                .collect(Collectors.joining(", "));
        throw name.createError("unknown function '%s'; expected one of %s".formatted(name.getText(), knownNames));
    }

    /** Returns null if the aggregate reads a declared field. */
    private @Nullable EventValue parseValue(YamlValue aggregate, AggregateFunction function) {
        YamlValue source = aggregate.findMember("value");
        if (source == null) {
            YamlValue field = aggregate.getMember("field");
            if (!field.getText().equals("time")) {
                return null;
            }
            if (function.isInvertible()) {
                throw field.createError(
                        "%s needs an int or bool field, which time is not".formatted(function.getSchemaName()));
            }
            return EventValue.TIME;
        }
        if (aggregate.findMember("field") != null) {
            throw source.createError("an aggregate has either a field or a value");
        }
        EventValue value = EventValue.create(
                new ExpressionCompiler(Members.listAggregateMembers(fields)).compileInteger(source), fields);
        if (value.readsMutableField() && !function.isInvertible()) {
            throw source.createError(NOT_INVERTIBLE.formatted(function.getSchemaName()));
        }
        return value;
    }

    private FieldDefinition resolveField(YamlValue reference, AggregateFunction function) {
        FieldDefinition field = FieldParser.resolveField(fields, reference.getText(), reference);
        FieldType otherType = function.isInvertible() ? FieldType.BOOL : FieldType.TIMESTAMP;
        boolean needsNumber =
                function.isInvertible() || function == AggregateFunction.MIN || function == AggregateFunction.MAX;
        if (needsNumber && field.type() != FieldType.INT && field.type() != otherType) {
            throw reference.createError("%s needs an int or %s field, which %s is not"
                    .formatted(function.getSchemaName(), otherType.name().toLowerCase(Locale.ROOT), field.name()));
        }
        if (field.mutable() && !function.isInvertible()) {
            throw reference.createError(NOT_INVERTIBLE.formatted(function.getSchemaName()));
        }
        return field;
    }

    private @Nullable EventFilter parseFilter(@Nullable YamlValue where, AggregateFunction function) {
        if (where == null) {
            return null;
        }
        EventFilter filter = filtersBySource.computeIfAbsent(where.getText(), _ -> compileFilter(where));
        if (filter.readsMutableField() && !function.isInvertible()) {
            throw where.createError(NOT_INVERTIBLE.formatted(function.getSchemaName())
                    + ". To select by the decision of the append, use outcome.approved");
        }
        return filter;
    }

    private EventFilter compileFilter(YamlValue where) {
        Expression condition = new ExpressionCompiler(Members.listAggregateMembers(fields)).compileCondition(where);
        boolean isLegacy = where.document().isLegacy();
        return EventFilter.create(
                where.getText(), condition, fields, isLegacy, !isLegacy && ComparisonDifferences.canAffect(condition));
    }

    private static int parseCap(@Nullable YamlValue cap) {
        if (cap == null) {
            return DEFAULT_CAP;
        }
        if (cap.getLong() < 1 || cap.getLong() > MAX_CAP) {
            throw cap.createError("%s is outside 1 to %s".formatted(cap.getLong(), MAX_CAP));
        }
        return (int) cap.getLong();
    }
}
