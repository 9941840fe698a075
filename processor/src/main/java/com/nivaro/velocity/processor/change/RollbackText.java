package com.nivaro.velocity.processor.change;

import static com.nivaro.velocity.processor.change.YamlNodes.findMember;
import static com.nivaro.velocity.processor.change.YamlNodes.findValue;
import static com.nivaro.velocity.processor.change.YamlNodes.formatYaml;
import static com.nivaro.velocity.processor.change.YamlNodes.getName;
import static com.nivaro.velocity.processor.change.YamlNodes.listMembers;
import static com.nivaro.velocity.processor.change.YamlNodes.parseYaml;
import static com.nivaro.velocity.processor.change.YamlNodes.withMember;
import static com.nivaro.velocity.processor.change.YamlNodes.withValue;

import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Writes the schema that restores an earlier version, as far as stored data allows. */
public final class RollbackText {
    private RollbackText() {}

    /**
     * Returns {@code earlierText} if it can follow {@code latest}. Otherwise it adds what no version can take back:
     * newer streams, fields and parameters as they serve, wider ranges that serve, and the stream order that numbered
     * decision ids require.
     *
     * @param textByVersion returns an empty text for a version that has been compacted, which the latest is not
     * @throws SchemaException if {@code earlierText} has a mistake that release 0.1.0 accepted
     */
    public static String createText(String earlierText, LongFunction<String> textByVersion, Schema latest) {
        String latestText = textByVersion.apply(latest.getVersion());
        boolean needsStreamOrder = needsStreamOrder(latestText, latest);
        if (canFollow(earlierText, latest) && !(needsStreamOrder && StreamOrder.isOutOfOrder(latest, earlierText))) {
            return earlierText;
        }
        // Rewriting the text could hide such a mistake.
        Schema.parse(earlierText, "the earlier version");
        requireServingDeclarations(textByVersion, latest);
        Node root = mergeVersions(earlierText, textByVersion, latest, needsStreamOrder);
        String text = formatYaml(root);
        return canFollow(text, latest)
                ? text
                : formatYaml(DroppedParameters.addParameters(root, textByVersion, latest));
    }

    /** Without the pending version that added a stream or field, a later one must still declare it as it serves. */
    private static void requireServingDeclarations(LongFunction<String> textByVersion, Schema latest) {
        long servingVersion = getServingVersion(latest);
        if (LongStream.range(servingVersion, latest.getVersion())
                .mapToObj(textByVersion)
                .noneMatch(String::isEmpty)) {
            return;
        }
        String firstText = LongStream.rangeClosed(servingVersion, latest.getVersion())
                .mapToObj(textByVersion)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElseThrow();
        String text = formatYaml(mergeVersions(firstText, textByVersion, latest, false));
        List<String> changedNames = new SchemaChanges(
                        latest, latest.parseSuccessor(new SchemaSource(text, false), "rollback"), List.of())
                .getChanges().stream().map(SchemaChanges.Change::name).toList();
        if (!changedNames.isEmpty()) {
            throw new IllegalArgumentException(
                    "the versions that declare %s as they serve have been compacted; apply a schema file instead"
                            .formatted(changedNames));
        }
    }

    private static long getServingVersion(Schema latest) {
        return latest.isPending() ? latest.getRollbackVersion() : latest.getVersion();
    }

    private static Node mergeVersions(
            String earlierText, LongFunction<String> textByVersion, Schema latest, boolean needsStreamOrder) {
        Node root = parseYaml(earlierText);
        Node earlierStreams = Objects.requireNonNull(findValue(root, "streams"));
        Node streams = earlierStreams;
        long servingVersion = getServingVersion(latest);
        for (long version = servingVersion; version <= latest.getVersion(); version++) {
            String text = textByVersion.apply(version);
            if (text.equals(earlierText)) {
                // A version has every stream and field of those before it.
                streams = earlierStreams;
            } else if (!text.isEmpty()) {
                streams = mergeStreams(streams, text, version > servingVersion);
            }
        }
        return withValue(root, "streams", needsStreamOrder ? sortStreams((MappingNode) streams, latest) : streams);
    }

    /** A cluster with numbered decision ids accepts no other stream order once {@code latestText} has that of the ids. */
    private static boolean needsStreamOrder(String latestText, Schema latest) {
        return !latest.hasNamedDecisionIds(latest.getStreams().size() - 1)
                && !StreamOrder.isOutOfOrder(latest, latestText);
    }

    private static Node sortStreams(MappingNode streams, Schema latest) {
        List<String> addedNames = StreamOrder.listAddedStreamNames(latest);
        List<NodeTuple> members = new ArrayList<>(streams.getValue());
        members.sort(Comparator.comparingInt(member -> addedNames.indexOf(getName(member))));
        return new MappingNode(streams.getTag(), members, streams.getFlowStyle());
    }

    private static boolean canFollow(String text, Schema latest) {
        try {
            latest.parseSuccessor(new SchemaSource(text, false), "rollback");
            return true;
        } catch (SchemaException _) {
            return false;
        }
    }

    /** Of a version that {@code isPending}, only the streams and fields that it adds have served. */
    private static Node mergeStreams(Node earlierStreams, String text, boolean isPending) {
        Node streams = earlierStreams;
        for (NodeTuple latestStream : listMembers(findValue(parseYaml(text), "streams"))) {
            Node stream = findValue(streams, getName(latestStream));
            Node latestValue = latestStream.getValueNode();
            streams = withMember(
                    streams, latestStream, stream == null ? latestValue : mergeStream(stream, latestValue, isPending));
        }
        return streams;
    }

    private static Node mergeStream(Node earlierStream, Node latestStream, boolean isPending) {
        Node stream = earlierStream;
        for (String section : List.of("fields", "mutable_fields", "state")) {
            stream = mergeFields(stream, latestStream, section, isPending);
        }
        stream = mergeStateKeys(stream, latestStream);
        for (NodeTuple latestDecision : listMembers(findValue(latestStream, "decisions"))) {
            Node decisions = findValue(stream, "decisions");
            Node decision = findValue(decisions, getName(latestDecision));
            if (decisions != null && decision != null) {
                Node merged = mergeFields(decision, latestDecision.getValueNode(), "parameters", isPending);
                stream = withValue(stream, "decisions", withMember(decisions, latestDecision, merged));
            }
        }
        return stream;
    }

    /** Returns {@code earlierStream} with the local keys of its state fields, which no version can remove. */
    private static Node mergeStateKeys(Node earlierStream, Node latestStream) {
        Node stream = earlierStream;
        NodeTuple latestSection = findMember(latestStream, "local_keys");
        for (NodeTuple field : listMembers(findValue(stream, "state"))) {
            NodeTuple key = findValue(field.getValueNode(), "key") instanceof ScalarNode name
                    ? findMember(findValue(latestStream, "local_keys"), name.getValue())
                    : null;
            if (latestSection != null && key != null) {
                Node keys = Objects.requireNonNullElseGet(
                        findValue(stream, "local_keys"), () -> new MappingNode(Tag.MAP, List.of(), FlowStyle.BLOCK));
                stream = withMember(stream, latestSection, withMember(keys, key, key.getValueNode()));
            }
        }
        return stream;
    }

    /** Returns {@code parent} with the fields that {@code latestParent} has in {@code section}, and its own defaults. */
    private static Node mergeFields(Node parent, Node latestParent, String section, boolean isPending) {
        NodeTuple latestSection = findMember(latestParent, section);
        if (latestSection == null) {
            return parent;
        }
        Node fields = latestSection.getValueNode();
        for (NodeTuple field : listMembers(latestSection.getValueNode())) {
            Node earlierField = findValue(findValue(parent, section), getName(field));
            NodeTuple earlierDefault = findMember(earlierField, "default");
            if (isPending && earlierField != null) {
                fields = withMember(fields, field, earlierField);
            } else if (earlierField != null) {
                Node widened = FieldRanges.widenRange(field.getValueNode(), earlierField);
                fields = withMember(
                        fields,
                        field,
                        earlierDefault == null
                                ? widened
                                : withMember(widened, earlierDefault, earlierDefault.getValueNode()));
            }
        }
        return withMember(parent, latestSection, fields);
    }
}
