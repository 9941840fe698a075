package com.nivaro.velocity.processor.change;

import static com.nivaro.velocity.processor.change.YamlNodes.editValue;
import static com.nivaro.velocity.processor.change.YamlNodes.formatYaml;
import static com.nivaro.velocity.processor.change.YamlNodes.parseYaml;
import static com.nivaro.velocity.processor.change.YamlNodes.withValue;
import static com.nivaro.velocity.processor.change.YamlNodes.withoutMember;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.snakeyaml.engine.v2.nodes.Node;

/** Compares the retentions of a new version with those that serve. */
public final class Retentions {
    private static final String MEMBER_NAME = "retention";
    private static final List<Map.Entry<String, TimeUnit>> UNITS = List.of(
            Map.entry("d", TimeUnit.DAYS),
            Map.entry("h", TimeUnit.HOURS),
            Map.entry("m", TimeUnit.MINUTES),
            Map.entry("s", TimeUnit.SECONDS));

    private Retentions() {}

    /** Returns {@code text} with the retention that serves in {@code latest} for each stream whose events it would delete. */
    public static String keepLongerRetentions(String text, Schema latest) {
        List<StreamDefinition> servedStreams =
                latest.parseSuccessor(new SchemaSource(text, false), "rollback").getDeclaredStreams().stream()
                        .filter(declared -> isShortened(latest, declared))
                        .map(declared -> latest.getStreams().get(declared.id()))
                        .toList();
        if (servedStreams.isEmpty()) {
            return text;
        }
        Node root = parseYaml(text);
        for (StreamDefinition served : servedStreams) {
            root = editValue(
                    root,
                    List.of("streams", served.name()),
                    stream -> served.hasRetention()
                            ? withValue(stream, MEMBER_NAME, parseYaml(formatDuration(served.retentionMillis())))
                            : withoutMember(stream, MEMBER_NAME));
        }
        return formatYaml(root);
    }

    /** Returns whether {@code declared} would delete events that the same stream of {@code before} keeps. */
    static boolean isShortened(Schema before, StreamDefinition declared) {
        if (!declared.hasRetention() || declared.id() >= before.getStreams().size()) {
            return false;
        }
        StreamDefinition served = before.getStreams().get(declared.id());
        return !served.hasRetention() || declared.retentionMillis() < served.retentionMillis();
    }

    private static String formatDuration(long millis) {
        return UNITS.stream()
                .filter(unit -> millis % unit.getValue().toMillis(1) == 0)
                .findFirst()
                .map(unit -> millis / unit.getValue().toMillis(1) + unit.getKey())
                .orElse(millis + "ms");
    }
}
