package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.server.http.ResultJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity append}. */
@Command(name = "append", description = "Append one event, and print its primary key's aggregates.")
public final class AppendCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Parameters(index = "1..*", paramLabel = "FIELD=VALUE")
    private List<String> fieldValues = new ArrayList<>();

    @Option(names = "--id", paramLabel = "ID", required = true, description = "A retry with the same id has no effect.")
    private String id = "";

    @Option(names = "--time", paramLabel = "TIME", description = "ISO 8601 or epoch milliseconds (default: now).")
    private @Nullable String time;

    @Option(
            names = "--include",
            paramLabel = "KEY_NAME",
            split = ",",
            description = "Also print these keys' aggregates.")
    private List<String> includedKeyNames = new ArrayList<>();

    @Option(names = "--exclude-current", description = "Print the primary key's aggregates from before the event.")
    private boolean excludeCurrent;

    @Option(
            names = "--features",
            paramLabel = "SET",
            description = "Also print this feature set, from before the event.")
    private @Nullable String featureSet;

    @Option(
            names = "--features-timeout",
            paramLabel = "DURATION",
            description = "For the set's secondary keys (default: 15ms).")
    private Duration featuresTimeout = AppendOptions.DEFAULTS.featuresTimeout();

    @Option(names = "--decision", paramLabel = "NAME", description = "Guard the event with this decision.")
    private @Nullable String decision;

    @Option(names = "--parameter", paramLabel = "NAME=VALUE", description = "A parameter of the decision. Repeatable.")
    private List<String> parameterValues = new ArrayList<>();

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Override
    protected Output sendRequests(VelocityClient client) {
        ValueFormat format = values.createFormat();
        FieldArguments arguments = new FieldArguments(
                new ConfirmedSchema(client, getTimeout())
                        .getStream(
                                stream,
                                candidate ->
                                        FieldArguments.hasEveryName(candidate, fieldValues, decision, parameterValues)),
                format);
        Event event = Event.withId(format.parseKey("--id", id));
        if (time != null) {
            event = event.withTime(format.times().parseEventTime(time));
        }
        for (Map.Entry<String, Object> field :
                arguments.parseFields(fieldValues).entrySet()) {
            event = EventFormat.addValue(event, field.getKey(), field.getValue());
        }
        return new Output(ResultJson.toJson(client.append(
                stream,
                addDecision(event, arguments),
                AppendOptions.DEFAULTS
                        .withInclude(includedKeyNames)
                        .withExcludeCurrent(excludeCurrent)
                        .withFeatureSet(featureSet)
                        .withFeaturesTimeout(featuresTimeout))));
    }

    private Event addDecision(Event unguarded, FieldArguments arguments) {
        Event event = decision == null ? unguarded : unguarded.withDecision(decision);
        for (Map.Entry<String, Object> entry :
                arguments.parseParameters(decision, parameterValues).entrySet()) {
            String name = entry.getKey();
            event = switch (entry.getValue()) {
                case Long number -> event.withParameter(name, number);
                case Boolean flag -> event.withParameter(name, flag);
                default -> event.withParameter(name, entry.getValue().toString());
            };
        }
        return event;
    }
}
