package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Present;
import org.snakeyaml.engine.v2.api.lowlevel.Serialize;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;

/** Writes the schema that restores an earlier version, as far as stored data allows. */
public final class RollbackText {
    private RollbackText() {}

    /**
     * Returns {@code earlierText} if it can follow {@code latest}. Otherwise it adds what no version can take back:
     * newer streams, fields and parameters, and wider ranges.
     *
     * @throws SchemaException if {@code earlierText} has a mistake that release 0.1.0 accepted
     */
    public static String createText(String earlierText, String latestText, Schema latest) {
        if (canFollow(earlierText, latest)) {
            return earlierText;
        }
        // Rewriting the text could hide such a mistake.
        Schema.parse(earlierText, "the earlier version");
        Node root = parseYaml(earlierText);
        Node latestRoot = parseYaml(latestText);
        for (NodeTuple latestStream : listMembers(findValue(latestRoot, "streams"))) {
            Node stream = findValue(findValue(root, "streams"), getName(latestStream));
            if (stream == null) {
                putMember(findValue(root, "streams"), latestStream);
                continue;
            }
            for (String section : List.of("fields", "mutable_fields", "state")) {
                mergeFields(stream, latestStream.getValueNode(), section);
            }
            for (NodeTuple decision : listMembers(findValue(latestStream.getValueNode(), "decisions"))) {
                mergeFields(
                        findValue(findValue(stream, "decisions"), getName(decision)),
                        decision.getValueNode(),
                        "parameters");
            }
        }
        DumpSettings settings = DumpSettings.builder().setSplitLines(false).build();
        return new Present(settings)
                .emitToString(new Serialize(settings).serializeOne(root).iterator());
    }

    private static boolean canFollow(String text, Schema latest) {
        try {
            latest.parseSuccessor(new SchemaSource(text, false), "rollback");
            return true;
        } catch (SchemaException _) {
            return false;
        }
    }

    /** Gives {@code parent} the fields that {@code latestParent} has in {@code section}, with its own defaults. */
    private static void mergeFields(@Nullable Node parent, Node latestParent, String section) {
        NodeTuple latestSection = findMember(latestParent, section);
        if (latestSection != null) {
            for (NodeTuple field : listMembers(latestSection.getValueNode())) {
                NodeTuple earlierDefault = findMember(findValue(findValue(parent, section), getName(field)), "default");
                if (earlierDefault != null) {
                    putMember(field.getValueNode(), earlierDefault);
                }
            }
            putMember(parent, latestSection);
        }
    }

    private static void putMember(@Nullable Node parent, NodeTuple member) {
        if (parent instanceof MappingNode mapping) {
            int index = mapping.getValue().indexOf(findMember(mapping, getName(member)));
            if (index < 0) {
                mapping.getValue().add(member);
            } else {
                mapping.getValue().set(index, member);
            }
        }
    }

    private static @Nullable Node findValue(@Nullable Node parent, String name) {
        NodeTuple member = findMember(parent, name);
        return member == null ? null : member.getValueNode();
    }

    private static @Nullable NodeTuple findMember(@Nullable Node parent, String name) {
        return listMembers(parent).stream()
                .filter(member -> getName(member).equals(name))
                .findFirst()
                .orElse(null);
    }

    private static List<NodeTuple> listMembers(@Nullable Node parent) {
        return parent instanceof MappingNode mapping ? mapping.getValue() : List.of();
    }

    private static String getName(NodeTuple member) {
        return ((ScalarNode) member.getKeyNode()).getValue();
    }

    private static Node parseYaml(String text) {
        return new Compose(LoadSettings.builder().build()).composeString(text).orElseThrow();
    }
}
