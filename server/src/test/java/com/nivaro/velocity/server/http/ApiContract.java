package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Error;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An OpenAPI document, which validates the requests and responses of routes. */
final class ApiContract {
    private static final String LOCATION = "urn:velocity:openapi";

    private final JsonNode document;
    private final SchemaRegistry schemas;

    ApiContract(JsonNode document) {
        this.document = document;
        schemas = SchemaRegistry.withDialect(
                Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(LOCATION, document.toString())));
    }

    JsonNode getDocument() {
        return document;
    }

    String findPath(Route route) {
        return document.get("paths").propertyNames().stream()
                .filter(path -> path.replaceAll("\\{[^}]+}", "*").equals(route.getPathPattern()))
                .findFirst()
                .orElseThrow(() -> new AssertionError("openapi.yaml has no path for " + route));
    }

    JsonNode getOperation(Route route) {
        return document.requiredAt(getOperationPointer(route));
    }

    /** Returns the names of the parameters whose {@code in} is {@code location}. */
    List<String> listParameters(Route route, String location) {
        return getOperation(route)
                .get("parameters")
                .valueStream()
                .map(parameter ->
                        parameter.has("$ref") ? document.requiredAt(getReferencePointer(parameter)) : parameter)
                .filter(parameter -> parameter.get("in").asString().equals(location))
                .map(parameter -> parameter.get("name").asString())
                .toList();
    }

    List<Error> validateRequest(Route route, String body) {
        return validateJson(getOperationPointer(route) + "/requestBody/content/application~1json/schema", body);
    }

    void requireValidResponse(Route route, RawHttpConnection.Response response) {
        String pointer = getOperationPointer(route) + "/responses/" + (response.status() == 200 ? "200" : "default");
        JsonNode description = document.requiredAt(pointer);
        String mediaType = response.headers().get("content-type").split(";", -1)[0];
        String schemaPointer = (description.has("$ref") ? getReferencePointer(description) : pointer)
                + "/content/%s/schema".formatted(escapePointer(mediaType));
        assertThat(document.at(schemaPointer).isObject()).as(schemaPointer).isTrue();
        if (mediaType.endsWith("json")) {
            assertThat(validateJson(schemaPointer, response.body()))
                    .as(response.body())
                    .isEmpty();
        }
    }

    private List<Error> validateJson(String schemaPointer, String json) {
        return schemas.getSchema(SchemaLocation.of(LOCATION + "#" + schemaPointer))
                .validate(
                        JsonMapper.shared().readTree(json),
                        context -> context.executionConfig(config -> config.formatAssertionsEnabled(true)));
    }

    private String getOperationPointer(Route route) {
        String method = route.getAllowedMethods().equals("POST") ? "post" : "get";
        return "/paths/" + escapePointer(findPath(route)) + "/" + method;
    }

    private static String getReferencePointer(JsonNode reference) {
        return reference.get("$ref").asString().substring(1);
    }

    private static String escapePointer(String name) {
        return name.replace("/", "~1");
    }
}
