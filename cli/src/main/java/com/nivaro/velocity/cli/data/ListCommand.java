package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.EventPage;
import com.nivaro.velocity.client.ListRequest;
import com.nivaro.velocity.client.ListedEvent;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.server.http.ResultJson;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity list}. */
@Command(name = "list", description = "Print the events of a primary key, last appended first.")
public final class ListCommand extends ClientCommand {
    private static final int MAX_LIMIT = 100_000;

    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Parameters(index = "1", paramLabel = "KEY", description = "A value of the primary key.")
    private String key = "";

    @Option(names = "--limit", paramLabel = "COUNT", description = "The number of events (default: 100).")
    private int limit = ListRequest.DEFAULT_LIMIT;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue after an earlier result.")
    private @Nullable String cursor;

    @Option(names = "--from", paramLabel = "TIME", description = "Leave out the events before this time.")
    private @Nullable String fromTime;

    @Option(names = "--to", paramLabel = "TIME", description = "Leave out the events at or after this time.")
    private @Nullable String toTime;

    @Mixin
    private FreshnessOptions freshness = new FreshnessOptions();

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Override
    protected Output sendRequests(VelocityClient client) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new IllegalArgumentException("--limit must be 1 to " + MAX_LIMIT);
        }
        ValueFormat format = values.createFormat();
        ListRequest request = ListRequest.forKey(format.parseKey("KEY", key));
        if (fromTime != null) {
            request = request.withFrom(format.times().parseMillis("--from", fromTime));
        }
        if (toTime != null) {
            request = request.withTo(format.times().parseMillis("--to", toTime));
        }
        EventPage result = readPages(client, request);
        return new Output(ResultJson.toJson(result), formatTable(result));
    }

    /** The result has the position of the first page, which the later ones reflect too. */
    private EventPage readPages(VelocityClient client, ListRequest request) {
        EventPage first = client.listEvents(
                stream,
                request.withCursor(cursor).withLimit(Math.min(limit, ListRequest.MAX_LIMIT)),
                freshness.createOptions());
        ReadOptions options = freshness.createOptions().withMinPosition(first.getToken());
        List<ListedEvent> events = new ArrayList<>(first.events());
        EventPage last = first;
        while (last.cursor() != null && events.size() < limit) {
            int pageLimit = Math.min(limit - events.size(), ListRequest.MAX_LIMIT);
            last = client.listEvents(stream, request.withCursor(last.cursor()).withLimit(pageLimit), options);
            events.addAll(last.events());
        }
        return new EventPage(
                events,
                last.cursor(),
                first.asOf(),
                first.position(),
                first.stale(),
                first.stalenessMillis(),
                first.nodeId(),
                first.clusterId());
    }

    private static String formatTable(EventPage page) {
        List<String> fieldNames = page.events().stream()
                .flatMap(event -> event.fields().keySet().stream().skip(1))
                .distinct()
                .toList();
        var table = new TextTable(Stream.of(List.of("time", "id"), fieldNames, List.of("outcome"))
                .flatMap(List::stream)
                .toArray(String[]::new));
        for (ListedEvent event : page.events()) {
            List<Object> cells = new ArrayList<>(List.of(Instant.ofEpochMilli(event.time()), event.id()));
            fieldNames.forEach(name -> cells.add(event.fields().getOrDefault(name, "-")));
            DecisionResult decision = event.decision();
            cells.add(decision == null ? "-" : decision.approved() ? "approved" : "declined: " + decision.reason());
            // A stored value must not control the terminal.
            table.addRow(cells.stream()
                    .map(cell -> cell.toString().replaceAll("\\p{Cc}", "?"))
                    .toArray());
        }
        return (page.events().isEmpty() ? "no events\n" : table.formatTable())
                + (page.stale() ? "stale by up to %s ms\n".formatted(page.stalenessMillis()) : "")
                + (page.cursor() == null ? "" : "more follow: --cursor %s\n".formatted(page.cursor()));
    }
}
