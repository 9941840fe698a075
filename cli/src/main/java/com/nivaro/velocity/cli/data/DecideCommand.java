package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.server.http.ResultJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity decide}. */
@Command(name = "decide", description = "Run a decision at most once, and print its outcome.")
public final class DecideCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Parameters(index = "1", paramLabel = "DECISION")
    private String decision = "";

    @Parameters(index = "2..*", paramLabel = "PARAMETER=VALUE")
    private List<String> parameterValues = new ArrayList<>();

    @Option(
            names = "--key",
            paramLabel = "VALUE",
            required = true,
            description =
                    "The value of the primary key, or the values of the decision's local key, separated by commas.")
    private String key = "";

    @Option(names = "--event-id", paramLabel = "ID", description = "The event that the decision reads and updates.")
    private @Nullable String eventId;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            required = true,
            description = "A retry with the same key replays the outcome.")
    private String idempotencyKey = "";

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Override
    protected Output sendRequests(VelocityClient client) {
        ValueFormat format = values.createFormat();
        SchemaDescriptor.Stream descriptor = new ConfirmedSchema(client, getTimeout())
                .getStream(
                        stream,
                        candidate -> FieldArguments.hasEveryName(candidate, List.of(), decision, parameterValues));
        FieldArguments arguments = new FieldArguments(descriptor, format);
        boolean hasLocalKey = descriptor.decisions().stream()
                .anyMatch(candidate -> candidate.name().equals(decision) && candidate.keyIndex() > 0);
        DecisionRequest request = DecisionRequest.of(
                decision,
                format.parseKey("--idempotency-key", idempotencyKey),
                hasLocalKey ? format.parseCompositeKey("--key", key) : format.parseKey("--key", key));
        if (eventId != null) {
            request = request.withEventId(format.parseKey("--event-id", eventId));
        }
        for (Map.Entry<String, Object> entry :
                arguments.parseParameters(decision, parameterValues).entrySet()) {
            String name = entry.getKey();
            request = switch (entry.getValue()) {
                case Long number -> request.with(name, number);
                case Boolean flag -> request.with(name, flag);
                default -> request.with(name, entry.getValue().toString());
            };
        }
        return new Output(ResultJson.toJson(client.decide(stream, request)));
    }
}
