package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionDefinition.Requirement;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.Members;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses {@code decisions} and {@code required_decision} of a stream. */
public final class DecisionParser {
    private final List<FieldDefinition> fields;
    private final List<FieldDefinition> stateFields;
    private final KeyDefinition primaryKey;

    DecisionParser(List<FieldDefinition> fields, List<FieldDefinition> stateFields, KeyDefinition primaryKey) {
        this.fields = fields;
        this.stateFields = stateFields;
        this.primaryKey = primaryKey;
    }

    /** Returns the id of the decision that every append must name, or {@link StreamDefinition#NO_DECISION}. */
    static int parseRequiredDecision(YamlValue stream, List<DecisionDefinition> decisions) {
        YamlValue reference = stream.findMember("required_decision");
        if (reference == null) {
            return StreamDefinition.NO_DECISION;
        }
        int decisionIndex =
                decisions.stream().map(DecisionDefinition::name).toList().indexOf(reference.getText());
        if (decisionIndex < 0
                || decisions.get(decisionIndex).isDropped()
                || decisions.get(decisionIndex).target() != DecisionTarget.APPEND) {
            throw reference.createError(
                    "the stream has no decision %s with target: append".formatted(reference.getText()));
        }
        return decisionIndex;
    }

    /** {@code previous} is the decision of that name in the previous version of the schema. */
    public DecisionDefinition parseDecision(YamlValue decision, @Nullable DecisionDefinition previous) {
        decision.requireKnownKeys("target", "parameters", "require", "update", "on_decline");
        DecisionTarget target = parseTarget(decision.getMember("target"));
        if (previous != null && previous.target() != target) {
            throw decision.getMember("target")
                    .createError("cannot change, because stored outcomes have it; use another name");
        }
        List<FieldDefinition> parameters = Compatibility.parseFields(
                decision, "parameters", false, previous == null ? null : previous.parameters());
        ExpressionCompiler compiler = new ExpressionCompiler(
                Members.listDecisionMembers(target, parameters, fields, stateFields, primaryKey));
        List<Requirement> requirements = new ArrayList<>();
        for (YamlValue requirement : decision.getElementsOf("require")) {
            requirement.requireKnownKeys("condition", "reason");
            requirements.add(new Requirement(
                    compiler.compileCondition(requirement.getMember("condition")),
                    requirement.getMember("reason").getIdentifier()));
        }
        Map<Integer, Expression> eventUpdates = new HashMap<>();
        Map<Integer, Expression> stateUpdates = new HashMap<>();
        for (YamlValue update : decision.getMembersOf("update")) {
            if (isStateField(update.name())) {
                addUpdate(stateFields, update, compiler, stateUpdates);
            } else if (target == DecisionTarget.KEY) {
                throw update.createError("a decision with target: key can update only a field under state");
            } else {
                addUpdate(fields, update, compiler, eventUpdates);
            }
        }
        return new DecisionDefinition(
                decision.name(),
                target,
                parameters,
                List.copyOf(requirements),
                Map.copyOf(eventUpdates),
                Map.copyOf(stateUpdates),
                parseDeclineUpdates(decision, target, compiler),
                decision.computeFingerprint(),
                false);
    }

    private Map<Integer, Expression> parseDeclineUpdates(
            YamlValue decision, DecisionTarget target, ExpressionCompiler compiler) {
        YamlValue section = decision.findMember("on_decline");
        if (section == null) {
            return Map.of();
        }
        if (target != DecisionTarget.APPEND) {
            throw section.createError("only a decision with target: append stores anything when it declines");
        }
        Map<Integer, Expression> updates = new HashMap<>();
        for (YamlValue update : section.getMembers()) {
            if (isStateField(update.name())) {
                throw update.createError("a decline cannot update a field under state");
            }
            addUpdate(fields, update, compiler, updates);
        }
        if (updates.isEmpty()) {
            throw section.createError("expected at least one mutable field that marks the declined event");
        }
        return Map.copyOf(updates);
    }

    private boolean isStateField(String name) {
        return stateFields.stream().anyMatch(field -> field.name().equals(name));
    }

    private static void addUpdate(
            List<FieldDefinition> candidates,
            YamlValue update,
            ExpressionCompiler compiler,
            Map<Integer, Expression> updates) {
        FieldDefinition field = FieldParser.resolveField(candidates, update.name(), update);
        if (!field.mutable()) {
            throw update.createError("only a field under mutable_fields or state can be updated");
        }
        updates.put(field.id(), compiler.compileUpdate(update, field));
    }

    private static DecisionTarget parseTarget(YamlValue target) {
        return switch (target.getText()) {
            case "event" -> DecisionTarget.EVENT;
            case "key" -> DecisionTarget.KEY;
            case "append" -> DecisionTarget.APPEND;
            default ->
                throw target.createError(
                        "unknown target '%s'; expected event, key or append".formatted(target.getText()));
        };
    }
}
