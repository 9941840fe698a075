package com.nivaro.velocity.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The {@link MetadataState} as clients receive it: the state without compiled schemas, which is all that a client of
 * release 0.1.0 reads, and then a list with the sized compiled form of each version.
 */
public final class MetadataAnswer {
    private MetadataAnswer() {}

    public static void writeState(MetadataState state, ByteWriter writer) {
        state.withSchemas(state.schemas().stream()
                        .map(SchemaSource::withoutCompiled)
                        .toList())
                .write(writer);
        writer.writeList(state.schemas(), (source, out) -> out.writeSizedBytes(source.compiled()));
    }

    public static MetadataState readState(ByteReader reader) {
        MetadataState state = MetadataState.read(reader);
        if (reader.readCount() != state.schemas().size()) {
            throw new MalformedDataException(
                    "expected %s compiled schemas".formatted(state.schemas().size()));
        }
        List<SchemaSource> sources = new ArrayList<>();
        for (SchemaSource source : state.schemas()) {
            sources.add(new SchemaSource(source.text(), source.backfills(), reader.readSizedBytes()));
        }
        return state.withSchemas(sources);
    }
}
