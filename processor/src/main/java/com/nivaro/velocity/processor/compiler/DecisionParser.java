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
    private final YamlValue stream;
    private final List<FieldDefinition> fields;
    private final List<FieldDefinition> stateFields;
    private final List<KeyDefinition> keys;

    DecisionParser(
            YamlValue stream,
            List<FieldDefinition> fields,
            List<FieldDefinition> stateFields,
            List<KeyDefinition> keys) {
        this.stream = stream;
        this.fields = fields;
        this.stateFields = stateFields;
        this.keys = keys;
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
        decision.requireKnownKeys(
                "target", "parameters", "require", "update", "on_decline", "key", "if_missing", "durability");
        DecisionTarget target = parseTarget(decision.getMember("target"));
        if (previous != null && previous.target() != target) {
            throw decision.getMember("target")
                    .createError("cannot change, because stored outcomes have it; use another name");
        }
        int keyIndex = parseKey(decision, target, previous);
        List<FieldDefinition> parameters = Compatibility.parseFields(
                decision,
                "parameters",
                "parameter",
                (declaration, id) -> FieldParser.parseField(declaration, id, false),
                previous == null ? null : previous.parameters());
        ExpressionCompiler compiler = new ExpressionCompiler(
                Members.listDecisionMembers(target, keyIndex, parameters, fields, stateFields, keys));
        Map<String, String> hints = explainHiddenNames(target, keyIndex);
        compiler.setHints(hints);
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
                if (!Members.isVisible(
                        keys.get(FieldParser.resolveField(stateFields, update.name(), update)
                                .keyIndex()),
                        target,
                        keyIndex)) {
                    throw update.createError(String.valueOf(hints.get(update.name())));
                }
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
                keyIndex,
                parseMissingRule(decision, target),
                parseDurability(decision, target),
                parameters,
                List.copyOf(requirements),
                Map.copyOf(eventUpdates),
                Map.copyOf(stateUpdates),
                parseDeclineUpdates(decision, target, compiler),
                decision.computeFingerprint(),
                false);
    }

    private int parseKey(YamlValue decision, DecisionTarget target, @Nullable DecisionDefinition previous) {
        if (target != DecisionTarget.KEY && decision.findMember("key") != null) {
            throw decision.getMember("key")
                    .createError("only a decision with target: key has it; any other sees all local keys of its event");
        }
        int keyIndex = KeyParser.resolveKeyOption(stream, decision, keys);
        if (previous != null && previous.keyIndex() != keyIndex) {
            throw decision.createError("key cannot change from %s, because stored outcomes have it; use another name"
                    .formatted(keys.get(previous.keyIndex()).name()));
        }
        return keyIndex;
    }

    /** Returns whether the decision has {@code if_missing: reject_event}. */
    private static boolean parseMissingRule(YamlValue decision, DecisionTarget target) {
        YamlValue rule = decision.findMember("if_missing");
        if (rule == null) {
            return false;
        }
        if (target != DecisionTarget.EVENT) {
            throw rule.createError("only a decision with target: event can miss its event");
        }
        if (!rule.getText().equals("reject_event")) {
            throw rule.createError("unknown rule '%s'; expected reject_event".formatted(rule.getText()));
        }
        return true;
    }

    /** Returns whether the decision has {@code durability: archive}. */
    private static boolean parseDurability(YamlValue decision, DecisionTarget target) {
        YamlValue durability = decision.findMember("durability");
        if (durability == null || durability.getText().equals("zones")) {
            return false;
        }
        if (!durability.getText().equals("archive")) {
            throw durability.createError(
                    "unknown durability '%s'; expected zones or archive".formatted(durability.getText()));
        }
        if (target == DecisionTarget.APPEND) {
            throw durability.createError(
                    "a decision with target: append cannot have it, because no append waits for the archive");
        }
        return true;
    }

    /** Returns, by the name of each key and state field that the decision does not see, why that is so. */
    private Map<String, String> explainHiddenNames(DecisionTarget target, int keyIndex) {
        Map<String, String> hints = new HashMap<>();
        for (KeyDefinition key : keys) {
            if (Members.isVisible(key, target, keyIndex)) {
                continue;
            }
            String hint = key.isLocal()
                    ? "a decision with target: key sees the local key %1$s only with key: %1$s".formatted(key.name())
                    : "a decision sees only the primary key and local_keys, and %s is a secondary key"
                            .formatted(key.name());
            hints.put(key.name(), hint);
            stateFields.stream()
                    .filter(field -> field.keyIndex() == key.index())
                    .forEach(field -> hints.put(field.name(), hint));
        }
        return hints;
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
