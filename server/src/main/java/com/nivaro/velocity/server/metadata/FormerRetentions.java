package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.processor.compiler.DeclaredRetentions;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;

/** The shortest retention that each stream may have had: from the latest revision if it records them, or from the texts. */
final class FormerRetentions {
    private static final long WORST_CASE_MILLIS = 1;

    private final Schema latest;
    private final DeclaredRetentions declared;
    private final boolean lacksText;

    FormerRetentions(List<SchemaSource> sources, Schema latest) {
        this.latest = latest;
        declared = new DeclaredRetentions(sources);
        lacksText = sources.stream().anyMatch(source -> source.text().isEmpty());
    }

    /** Returns {@link StreamDefinition#NO_RETENTION} if {@code stream} has had none. */
    long findShortestMillis(StreamDefinition stream) {
        List<Long> recordedMillis = latest.getShortestRetentionMillis();
        if (stream.id() >= latest.getStreams().size()) {
            return StreamDefinition.NO_RETENTION;
        }
        if (stream.id() < recordedMillis.size()) {
            return recordedMillis.get(stream.id());
        }
        return lacksText ? WORST_CASE_MILLIS : declared.findShortestMillis(stream.name());
    }
}
