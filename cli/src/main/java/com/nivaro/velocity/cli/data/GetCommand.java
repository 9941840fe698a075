package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.server.http.ResultJson;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity get}. */
@Command(name = "get", description = "Print the aggregates of a key, its state, or one of its events.")
public final class GetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Parameters(index = "1", paramLabel = "KEY_NAME")
    private String keyName = "";

    @Parameters(
            index = "2",
            paramLabel = "KEY_VALUE",
            description = "For a composite or local key, its values separated by commas.")
    private String keyValue = "";

    @Option(names = "--event-id", paramLabel = "ID", description = "Print this event. KEY_NAME is the primary key.")
    private @Nullable String eventId;

    @Option(names = "--state", description = "Print the state fields. KEY_NAME is the primary or a local key.")
    private boolean printsState;

    @Option(
            names = "--allow-partial",
            description =
                    "For a secondary key, answer without the source partitions that are unavailable, and list them.")
    private boolean allowsPartial;

    @Mixin
    private FreshnessOptions freshness = new FreshnessOptions();

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Override
    protected Output sendRequests(VelocityClient client) {
        ValueFormat format = values.createFormat();
        Predicate<SchemaDescriptor.Key> isNamed = candidate -> candidate.name().equals(keyName);
        List<SchemaDescriptor.Key> keys = new ConfirmedSchema(client, getTimeout())
                .getStream(stream, candidate -> candidate.keys().stream().anyMatch(isNamed))
                .keys();
        boolean isComposite = keys.stream()
                .filter(isNamed)
                .anyMatch(candidate -> candidate.fieldIds().size() > 1);
        String key =
                isComposite ? format.parseCompositeKey("KEY_VALUE", keyValue) : format.parseKey("KEY_VALUE", keyValue);
        ReadOptions options = freshness.createOptions();
        if (allowsPartial) {
            if (printsState || eventId != null) {
                throw new IllegalArgumentException(
                        "--allow-partial applies to aggregates, not to --state or --event-id");
            }
            options = options.withPartialAllowed();
        }
        if (printsState) {
            if (eventId != null) {
                throw new IllegalArgumentException("--state and --event-id exclude each other");
            }
            return new Output(ResultJson.toJson(client.readState(stream, keyName, key, options)));
        }
        if (eventId == null) {
            return new Output(ResultJson.toJson(client.read(stream, keyName, key, options)));
        }
        if (!isNamed.test(keys.getFirst())) {
            throw new IllegalArgumentException(
                    "--event-id needs the primary key of %s, which is not '%s'".formatted(stream, keyName));
        }
        return new Output(
                ResultJson.toJson(client.readEvent(stream, key, format.parseKey("--event-id", eventId), options)));
    }
}
