package com.nivaro.velocity.processor.change;

import static com.nivaro.velocity.processor.change.YamlNodes.editValue;
import static com.nivaro.velocity.processor.change.YamlNodes.findMember;
import static com.nivaro.velocity.processor.change.YamlNodes.findValue;
import static com.nivaro.velocity.processor.change.YamlNodes.listMembers;
import static com.nivaro.velocity.processor.change.YamlNodes.withMember;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;

/** Completes the decisions that a rollback adds again. A dropped decision keeps its parameters, although no later text has them. */
final class DroppedParameters {
    private DroppedParameters() {}

    static Node addParameters(Node root, LongFunction<String> textByVersion, Schema latest) {
        List<Node> versions = LongStream.rangeClosed(1, latest.getVersion())
                .mapToObj(textByVersion)
                .filter(text -> !text.isEmpty())
                .map(YamlNodes::parseYaml)
                .toList();
        Node result = root;
        for (StreamDefinition stream : latest.getStreams()) {
            for (DecisionDefinition decision : stream.decisions()) {
                List<String> path = List.of("streams", stream.name(), "decisions", decision.name());
                if (decision.isDropped()) {
                    result = editValue(
                            result, path, node -> adoptRanges(addMissingParameters(node, path, versions), decision));
                }
            }
        }
        return result;
    }

    private static Node addMissingParameters(Node decision, List<String> path, List<Node> versions) {
        Node result = decision;
        for (Node version : versions) {
            Node declaration = version;
            for (String name : path) {
                declaration = findValue(declaration, name);
            }
            NodeTuple section = findMember(declaration, "parameters");
            if (section != null && !listMembers(section.getValueNode()).isEmpty()) {
                Node parameters = section.getValueNode();
                for (NodeTuple parameter : listMembers(findValue(result, "parameters"))) {
                    parameters = withMember(parameters, parameter, parameter.getValueNode());
                }
                result = withMember(result, section, parameters);
            }
        }
        return result;
    }

    /** The texts do not show which ranges have served. */
    private static Node adoptRanges(Node decision, DecisionDefinition served) {
        Node result = decision;
        for (FieldDefinition parameter : served.parameters()) {
            result = editValue(
                    result,
                    List.of("parameters", parameter.name()),
                    field -> FieldRanges.widenRange(field, parameter.min(), parameter.max()));
        }
        return result;
    }
}
