package com.nivaro.velocity.processor.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Present;
import org.snakeyaml.engine.v2.api.lowlevel.Serialize;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;

/** Reads and edits the YAML mappings of schema texts. An edit returns a copy. */
final class YamlNodes {
    private YamlNodes() {}

    static Node withValue(Node parent, String existingName, Node value) {
        return withMember(parent, Objects.requireNonNull(findMember(parent, existingName)), value);
    }

    /** Returns a copy of {@code parent} with {@code value} under the key of {@code member}. Aliases share nodes. */
    static Node withMember(Node parent, NodeTuple member, Node value) {
        if (!(parent instanceof MappingNode mapping)) {
            return parent;
        }
        List<NodeTuple> members = new ArrayList<>(mapping.getValue());
        int index = members.indexOf(findMember(mapping, getName(member)));
        if (index < 0) {
            members.add(new NodeTuple(member.getKeyNode(), value));
        } else {
            members.set(index, new NodeTuple(members.get(index).getKeyNode(), value));
        }
        return new MappingNode(mapping.getTag(), members, mapping.getFlowStyle());
    }

    static Node withoutMember(Node parent, String name) {
        List<NodeTuple> members = listMembers(parent).stream()
                .filter(member -> !getName(member).equals(name))
                .toList();
        return new MappingNode(parent.getTag(), members, ((MappingNode) parent).getFlowStyle());
    }

    static @Nullable Node findValue(@Nullable Node parent, String name) {
        NodeTuple member = findMember(parent, name);
        return member == null ? null : member.getValueNode();
    }

    static @Nullable NodeTuple findMember(@Nullable Node parent, String name) {
        return listMembers(parent).stream()
                .filter(member -> getName(member).equals(name))
                .findFirst()
                .orElse(null);
    }

    static List<NodeTuple> listMembers(@Nullable Node parent) {
        return parent instanceof MappingNode mapping ? mapping.getValue() : List.of();
    }

    static String getName(NodeTuple member) {
        return ((ScalarNode) member.getKeyNode()).getValue();
    }

    /** Returns {@code parent} itself if it has no value at {@code path}. */
    static Node editValue(Node parent, List<String> path, UnaryOperator<Node> edit) {
        if (path.isEmpty()) {
            return edit.apply(parent);
        }
        Node child = findValue(parent, path.getFirst());
        return child == null
                ? parent
                : withValue(parent, path.getFirst(), editValue(child, path.subList(1, path.size()), edit));
    }

    static Node parseYaml(String text) {
        return new Compose(LoadSettings.builder().build()).composeString(text).orElseThrow();
    }

    static String formatYaml(Node root) {
        // Merged texts can use one anchor name for different nodes.
        AtomicInteger anchorCount = new AtomicInteger();
        DumpSettings settings = DumpSettings.builder()
                .setSplitLines(false)
                .setAnchorGenerator(_ -> new Anchor("id" + anchorCount.incrementAndGet()))
                .build();
        return new Present(settings)
                .emitToString(new Serialize(settings).serializeOne(root).iterator());
    }
}
