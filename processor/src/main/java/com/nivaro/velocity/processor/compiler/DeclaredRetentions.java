package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The retentions in the texts of stored versions, which are read on first use. A compacted version has no text. */
public final class DeclaredRetentions {
    private final List<SchemaSource> sources;
    private @Nullable Map<String, Long> millisByStreamName;

    public DeclaredRetentions(List<SchemaSource> sources) {
        this.sources = sources;
    }

    /** Returns {@link StreamDefinition#NO_RETENTION} if no text gives the stream a retention. */
    public long findShortestMillis(String streamName) {
        if (millisByStreamName == null) {
            millisByStreamName = readRetentions();
        }
        return millisByStreamName.getOrDefault(streamName, StreamDefinition.NO_RETENTION);
    }

    private Map<String, Long> readRetentions() {
        Map<String, Long> retentions = new HashMap<>();
        sources.stream()
                .map(SchemaSource::text)
                .filter(text -> text.contains("retention"))
                .distinct()
                .map(text -> YamlValue.parse(text, new SchemaDocument("a stored version", true)))
                .flatMap(root -> root.getMembersOf("streams").stream())
                .forEach(stream -> {
                    YamlValue retention = stream.findMember("retention");
                    if (retention != null) {
                        retentions.merge(stream.name(), WindowParser.parseDurationMillis(retention), Math::min);
                    }
                });
        return retentions;
    }
}
