package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.LinkedHashMap;
import java.util.Map;

/** The answer of {@code GET /v1/streams}: the names that a caller can use in paths. */
final class StreamList {
    private StreamList() {}

    static Map<String, Object> describeStreams(SchemaDescriptor schema) {
        return Map.of(
                "streams",
                schema.streams().stream().map(StreamList::describeStream).toList());
    }

    private static Map<String, Object> describeStream(SchemaDescriptor.Stream stream) {
        Map<String, Object> members = new LinkedHashMap<>();
        members.put("name", stream.name());
        members.put(
                "keys", stream.keys().stream().map(SchemaDescriptor.Key::name).toList());
        return members;
    }
}
