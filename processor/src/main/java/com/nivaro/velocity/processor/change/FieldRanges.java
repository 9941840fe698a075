package com.nivaro.velocity.processor.change;

import static com.nivaro.velocity.processor.change.YamlNodes.editValue;
import static com.nivaro.velocity.processor.change.YamlNodes.findValue;
import static com.nivaro.velocity.processor.change.YamlNodes.parseYaml;

import java.util.List;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.ScalarNode;

/** Widens the {@code min} and {@code max} in the declaration of a field, so that they cover another range too. */
final class FieldRanges {
    private FieldRanges() {}

    static Node widenRange(Node field, Node otherField) {
        return widenRange(
                field, readBound(otherField, "min", Long.MIN_VALUE), readBound(otherField, "max", Long.MAX_VALUE));
    }

    static Node widenRange(Node field, long min, long max) {
        Node lowered = replaceBound(field, "min", Math.min(min, readBound(field, "min", min)));
        return replaceBound(lowered, "max", Math.max(max, readBound(field, "max", max)));
    }

    private static long readBound(Node field, String name, long absentValue) {
        return findValue(field, name) instanceof ScalarNode bound ? Long.parseLong(bound.getValue()) : absentValue;
    }

    /** An absent bound is the widest already. */
    private static Node replaceBound(Node field, String name, long value) {
        return editValue(field, List.of(name), _ -> parseYaml(Long.toString(value)));
    }
}
