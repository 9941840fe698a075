package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.server.http.ResultJson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
    private Map<String, String> parameterValues = new LinkedHashMap<>();

    @Option(names = "--key", paramLabel = "VALUE", required = true, description = "The value of the primary key.")
    private String key = "";

    @Option(names = "--event-id", paramLabel = "ID", description = "The event that the decision reads and updates.")
    private @Nullable String eventId;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            required = true,
            description = "A retry with the same key replays the outcome.")
    private String idempotencyKey = "";

    @Override
    protected Output sendRequests(VelocityClient client) {
        List<Field> parameters = FieldArguments.listParameters(client.getSchema(), stream, decision);
        DecisionRequest request = DecisionRequest.of(decision, idempotencyKey, key);
        if (eventId != null) {
            request = request.withEventId(eventId);
        }
        for (Map.Entry<String, String> entry : parameterValues.entrySet()) {
            String name = entry.getKey();
            request = switch (FieldArguments.convertValue(parameters, name, entry.getValue())) {
                case Long number -> request.with(name, number);
                case Boolean flag -> request.with(name, flag);
                default -> request.with(name, entry.getValue());
            };
        }
        return new Output(ResultJson.toJson(client.decide(stream, request)));
    }
}
