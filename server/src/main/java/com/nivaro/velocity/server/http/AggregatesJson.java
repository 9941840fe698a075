package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.Aggregates;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the members {@code aggregates}, {@code incomplete} and {@code capped} straight from the values of an answer. */
final class AggregatesJson implements Aggregates.Visitor {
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
        json.writeNumberProperty(name, value);
    }

    @Override
    public void visitDouble(String name, double value) {
        json.writeNumberProperty(name, value);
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

    private void writeNames(String memberName, List<String> names) {
        if (!names.isEmpty()) {
            ResultJson.writeMember(json, memberName, names);
        }
    }
}
