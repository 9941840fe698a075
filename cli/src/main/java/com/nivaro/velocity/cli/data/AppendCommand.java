package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.server.http.ResultJson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity append}. */
@Command(name = "append", description = "Append one event, and print its primary key's aggregates.")
public final class AppendCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Parameters(index = "1..*", paramLabel = "FIELD=VALUE")
    private Map<String, String> fieldValues = new LinkedHashMap<>();

    @Option(names = "--id", paramLabel = "ID", required = true, description = "A retry with the same id has no effect.")
    private String id = "";

    @Option(names = "--time", paramLabel = "MILLIS", description = "Epoch milliseconds (default: now).")
    private @Nullable Long timeMillis;

    @Option(
            names = "--include",
            paramLabel = "KEY_NAME",
            split = ",",
            description = "Also print these keys' aggregates.")
    private List<String> includedKeyNames = new ArrayList<>();

    @Option(names = "--exclude-current", description = "Print the primary key's aggregates from before the event.")
    private boolean excludeCurrent;

    @Option(names = "--decision", paramLabel = "NAME", description = "Guard the event with this decision.")
    private @Nullable String decision;

    @Option(names = "--parameter", paramLabel = "NAME=VALUE", description = "A parameter of the decision. Repeatable.")
    private Map<String, String> parameterValues = new LinkedHashMap<>();

    @Override
    protected Output sendRequests(VelocityClient client) {
        List<Field> fields = client.getSchema().streams().stream()
                .filter(candidate -> candidate.name().equals(stream))
                .flatMap(candidate -> candidate.fields().stream())
                .toList();
        Event event = timeMillis == null ? Event.withId(id) : Event.withId(id).withTime(timeMillis);
        for (Map.Entry<String, String> entry : fieldValues.entrySet()) {
            String name = entry.getKey();
            event = switch (FieldArguments.convertValue(fields, name, entry.getValue())) {
                case Long number -> event.with(name, number);
                case Boolean flag -> event.with(name, flag);
                default -> event.with(name, entry.getValue());
            };
        }
        return new Output(ResultJson.toJson(client.append(
                stream,
                addDecision(event, client.getSchema()),
                AppendOptions.DEFAULTS.withInclude(includedKeyNames).withExcludeCurrent(excludeCurrent))));
    }

    private Event addDecision(Event unguarded, SchemaDescriptor schema) {
        Event event = decision == null ? unguarded : unguarded.withDecision(decision);
        List<Field> parameters =
                FieldArguments.listParameters(schema, stream, Objects.requireNonNullElse(decision, ""));
        for (Map.Entry<String, String> entry : parameterValues.entrySet()) {
            String name = entry.getKey();
            event = switch (FieldArguments.convertValue(parameters, name, entry.getValue())) {
                case Long number -> event.withParameter(name, number);
                case Boolean flag -> event.withParameter(name, flag);
                default -> event.withParameter(name, entry.getValue());
            };
        }
        return event;
    }
}
