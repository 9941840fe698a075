package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.schema.DecisionDefinition.Requirement;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses one member of a stream's {@code decisions}. */
final class DecisionParser {
    private DecisionParser() {}

    static DecisionDefinition parseDecision(
            YamlValue decision, List<FieldDefinition> fields, KeyDefinition primaryKey) {
        decision.requireKnownKeys("target", "parameters", "require", "update");
        YamlValue target = decision.getMember("target");
        if (!target.getText().equals("event")) {
            throw target.createError("unknown target '%s'; expected event".formatted(target.getText()));
        }
        List<FieldDefinition> parameters = new ArrayList<>();
        for (YamlValue parameter : decision.getMembersOf("parameters")) {
            parameters.add(FieldParser.parseField(parameter, parameters.size(), false));
        }
        ExpressionCompiler compiler = new ExpressionCompiler(parameters, fields, primaryKey);
        List<Requirement> requirements = new ArrayList<>();
        for (YamlValue requirement : decision.getElementsOf("require")) {
            requirement.requireKnownKeys("condition", "reason");
            requirements.add(new Requirement(
                    compiler.compileExpression(requirement.getMember("condition"), FieldType.BOOL),
                    requirement.getMember("reason").getIdentifier()));
        }
        Map<Integer, Expression> updates = new HashMap<>();
        for (YamlValue update : decision.getMembersOf("update")) {
            FieldDefinition field = FieldParser.resolveField(fields, update.name(), update);
            if (!field.mutable()) {
                throw update.createError("only a field under mutable_fields can be updated");
            }
            updates.put(field.id(), compiler.compileExpression(update, field.type()));
        }
        return new DecisionDefinition(
                decision.name(), List.copyOf(parameters), List.copyOf(requirements), Map.copyOf(updates));
    }
}
