package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.CompiledSchema;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import java.util.ArrayList;
import java.util.List;

/** The one place where a schema text gets its meaning. Everything else reads the {@link CompiledSchema}. */
public final class SchemaCompiler {
    private SchemaCompiler() {}

    /**
     * Parses, validates and compiles {@code yamlText}.
     *
     * @param sourceName the file name to use in error messages
     * @param previous the streams of the previous version, whose ids are kept; empty for the first version
     * @param isLegacy whether release 0.1.0 stored the text. The result then has the meaning that the text had there,
     *     and is the same on every JDK.
     * @throws SchemaException naming the line and the cause of the first mistake
     */
    public static CompiledSchema compileSchema(
            String yamlText, String sourceName, List<StreamDefinition> previous, boolean isLegacy) {
        SchemaDocument document = new SchemaDocument(sourceName, isLegacy);
        YamlValue root = YamlValue.parse(yamlText, document);
        root.requireKnownKeys("streams");
        List<StreamDefinition> streams = new ArrayList<>();
        List<String> previousNames =
                previous.stream().map(StreamDefinition::name).toList();
        for (YamlValue stream : Compatibility.sortById(root, "stream", root.getMembersOf("streams"), previousNames)) {
            int id = streams.size();
            streams.add(StreamParser.parseStream(stream, id, id < previous.size() ? previous.get(id) : null));
        }
        if (streams.isEmpty()) {
            throw root.createError("expected at least one stream");
        }
        return new CompiledSchema(List.copyOf(streams), root.computeFingerprint(), document.listDefects());
    }

    /** Returns the names in the order of {@code yamlText}, or throws {@link SchemaException}. */
    public static List<String> listStreamNames(String yamlText) {
        return YamlValue.parse(yamlText, new SchemaDocument("schema", false)).getMembersOf("streams").stream()
                .map(YamlValue::name)
                .toList();
    }
}
