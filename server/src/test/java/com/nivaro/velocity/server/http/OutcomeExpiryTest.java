package com.nivaro.velocity.server.http;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cursor passes the outcomes that have expired with their events only if its consumer asks for that. */
@Tag("extended")
class OutcomeExpiryTest {
    private static final String STREAM = "transactions";
    private static final long RETENTION_MILLIS = Duration.ofDays(1).toMillis();
    private static final long LIFETIME_MILLIS = 20_000;
    private static final ReadOptions SKIP_EXPIRED = ReadOptions.DEFAULTS.withExpiredSkipped();

    @Test
    void continuesEveryCursorAfterTheExpiredOutcomes(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            Files.writeString(directory.resolve("schema.yaml"), """
                    streams:
                      transactions:
                        retention: 1d
                        fields: {card: string}
                        primary_key: card
                        decisions: {authorize: {target: append}}
                    """);
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                long keptTime = System.currentTimeMillis();
                appendEvents(client, "kept1-", 1, keptTime);
                long expiringTime = System.currentTimeMillis() - RETENTION_MILLIS + LIFETIME_MILLIS;
                appendEvents(client, "early-", 600, expiringTime);
                // Concurrent appends have no order, so the second call adds only kept2-1.
                appendEvents(client, "kept2-", 1, keptTime);
                appendEvents(client, "kept2-", 2, keptTime);
                appendEvents(client, "late-", 600, expiringTime);
                String earlyCursor = client.readOutcomes(STREAM, null, 5, ReadOptions.DEFAULTS)
                        .cursor();
                client.checkpoint();
                waitUntil(
                        "the events have expired",
                        () -> client.readEvent(STREAM, "c1", "late-0", ReadOptions.DEFAULTS)
                                        .event()
                                == null);
                // The feed follows log time, which this duplicate advances.
                appendEvents(client, "kept1-", 1, keptTime);

                assertThatThrownBy(() -> client.readOutcomes(STREAM, earlyCursor))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOMES_EXPIRED);
                try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
                    String path = "/v1/streams/transactions/outcomes?timeout_ms=60000&after=" + earlyCursor;
                    assertThat(http.get(path).status()).isEqualTo(410);
                    JsonNode page = http.get(path + "&skip_expired=true").requireOk();
                    assertThat(page.get("outcomes")).hasSize(2);
                    long expiredCount = page.get("expired_count").asLong();
                    OutcomePage end =
                            client.readOutcomes(STREAM, page.get("cursor").asString(), 1, SKIP_EXPIRED);
                    assertThat(expiredCount + end.expiredCount()).isEqualTo(1196);
                }
                assertThat(client.readOutcomes(STREAM, null).expiredCount()).isPositive();

                OutcomePage skipped = client.readOutcomes(STREAM, earlyCursor, 0, SKIP_EXPIRED);
                assertThat(skipped.outcomes()).isEmpty();
                assertThat(skipped.expiredCount()).isEqualTo(596);
                assertThat(client.readOutcomes(STREAM, skipped.cursor(), 1, ReadOptions.DEFAULTS)
                                .outcomes())
                        .extracting(DecisionResult::eventId)
                        .containsExactly("kept2-0");

                List<String> eventIds = new ArrayList<>();
                String endCursor = readToEnd(client, null, eventIds);
                assertThat(eventIds).containsExactlyInAnyOrder("kept1-0", "kept2-0", "kept2-1");
                eventIds.clear();
                assertThat(readToEnd(client, earlyCursor, eventIds)).isEqualTo(endCursor);
                assertThat(eventIds).containsExactlyInAnyOrder("kept2-0", "kept2-1");

                appendEvents(client, "new-", 1, System.currentTimeMillis());
                eventIds.clear();
                readToEnd(client, endCursor, eventIds);
                assertThat(eventIds).containsExactly("new-0");
            }
        }
    }

    private static String readToEnd(VelocityClient client, @Nullable String cursor, List<String> eventIds) {
        OutcomePage page = client.readOutcomes(STREAM, cursor, 1, SKIP_EXPIRED);
        page.outcomes().stream().map(DecisionResult::eventId).forEach(eventIds::add);
        return page.outcomes().isEmpty() ? page.cursor() : readToEnd(client, page.cursor(), eventIds);
    }

    private static void appendEvents(VelocityClient client, String idPrefix, int count, long time) {
        List<CompletableFuture<AppendResult>> results = IntStream.range(0, count)
                .mapToObj(index -> client.appendAsync(
                        STREAM,
                        Event.withId(idPrefix + index)
                                .withTime(time)
                                .with("card", "c1")
                                .withDecision("authorize")))
                .toList();
        results.forEach(CompletableFuture::join);
    }
}
