package com.nivaro.velocity.processor.definition;

import java.util.ArrayList;
import java.util.List;

/**
 * The meaning of one schema text. {@link SchemaCodec} stores it.
 *
 * @param streams indexed by id
 * @param fingerprint a hash of the declarations and their order; comments, quoting and layout do not change it
 * @param defects the line and the cause of each mistake that release 0.1.0 accepted; empty for a newer text
 */
public record CompiledSchema(List<StreamDefinition> streams, long fingerprint, List<String> defects) {
    /** Returns this schema with no limit on the values of the keys that {@code previous} lacks. */
    public CompiledSchema withoutNewKeyLimits(List<StreamDefinition> previous) {
        List<StreamDefinition> newStreams = new ArrayList<>();
        for (StreamDefinition stream : streams) {
            int keptCount = stream.id() < previous.size()
                    ? previous.get(stream.id()).keys().size()
                    : 1;
            newStreams.add(stream.withKeys(stream.keys().stream()
                    .map(key -> key.index() < keptCount ? key : key.withValueLimit(false))
                    .toList()));
        }
        return new CompiledSchema(List.copyOf(newStreams), fingerprint, defects);
    }
}
