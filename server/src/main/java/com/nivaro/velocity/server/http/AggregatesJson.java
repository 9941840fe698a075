package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.Aggregates;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Writes the members {@code aggregates}, {@code incomplete} and {@code capped} straight from the values of an answer. */
final class AggregatesJson implements Aggregates.Visitor {
    /** Recent names with their quoted bytes, by hash code. Threads that race replace one another's entry. */
    private static final AtomicReferenceArray<@Nullable SerializedString> ENCODED_NAMES =
            new AtomicReferenceArray<>(4096);

    private final JsonGenerator json;
    private final List<String> incompleteNames = new ArrayList<>();
    private final List<String> cappedNames = new ArrayList<>();

    private AggregatesJson(JsonGenerator json) {
        this.json = json;
    }

    static JsonGenerator writeMembers(JsonGenerator json, Aggregates aggregates) {
        AggregatesJson writer = new AggregatesJson(json.writeObjectPropertyStart("aggregates"));
        aggregates.forEachValue(writer);
        json.writeEndObject();
        writer.writeNames("incomplete", writer.incompleteNames);
        writer.writeNames("capped", writer.cappedNames);
        return json;
    }

    @Override
    public void visitLong(String name, long value) {
        json.writeName(encodeName(name)).writeNumber(value);
    }

    @Override
    public void visitDouble(String name, double value) {
        json.writeName(encodeName(name)).writeNumber(value);
    }

    @Override
    public void visitObject(String name, @Nullable Object value) {
        ResultJson.writeMember(json, name, value);
    }

    @Override
    public void visitIncomplete(String name) {
        incompleteNames.add(name);
    }

    @Override
    public void visitCapped(String name) {
        cappedNames.add(name);
    }

    /** Escaping the names again for each answer takes a third of the time of its JSON. */
    private static SerializedString encodeName(String name) {
        int index = name.hashCode() & (ENCODED_NAMES.length() - 1);
        SerializedString encoded = ENCODED_NAMES.getAcquire(index);
        if (encoded == null || !encoded.getValue().equals(name)) {
            encoded = new SerializedString(name);
            ENCODED_NAMES.setRelease(index, encoded);
        }
        return encoded;
    }

    private void writeNames(String memberName, List<String> names) {
        if (!names.isEmpty()) {
            ResultJson.writeMember(json, memberName, names);
        }
    }
}
