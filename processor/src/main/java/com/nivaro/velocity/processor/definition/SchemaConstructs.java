package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the constructs whose stored form needs {@code Feature.SCORER_CONSTRUCTS}, because release 0.3.0 cannot read it. */
public final class SchemaConstructs {
    private SchemaConstructs() {}

    /** Returns each such construct of {@code streams}, as it is written in a schema. */
    public static List<String> listUsed(List<StreamDefinition> streams) {
        Set<String> names = new LinkedHashSet<>();
        for (StreamDefinition stream : streams) {
            if (!stream.featureSets().isEmpty()) {
                names.add("feature_sets");
            }
            for (KeyDefinition key : stream.keys()) {
                if (key.isLocal()) {
                    names.add("local_keys");
                }
                key.aggregates().forEach(aggregate -> addConstructs(aggregate, names));
            }
            for (DecisionDefinition decision : stream.decisions()) {
                if (decision.isArchived()) {
                    names.add("durability: archive");
                }
                if (decision.rejectsMissingEvent()) {
                    names.add("if_missing");
                }
                if (decision.listMembers(Member.Variable.AGGREGATES).stream()
                        .anyMatch(member -> !member.getQualifier().isEmpty())) {
                    names.add("aggregates.KEY.NAME");
                }
            }
        }
        return List.copyOf(names);
    }

    private static void addConstructs(AggregateDefinition aggregate, Set<String> names) {
        if (aggregate.function() == AggregateFunction.STDDEV) {
            names.add("stddev");
        }
        EventValue value = aggregate.value();
        if (value != null) {
            names.add(value.isTime() ? "field: time" : "value");
        }
        if (aggregate.listExpressions().stream()
                .anyMatch(expression ->
                        !expression.listMembers(Member.Variable.OUTCOME).isEmpty())) {
            names.add("outcome.approved");
        }
    }
}
