package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.EventPage;
import com.nivaro.velocity.client.ListRequest;
import com.nivaro.velocity.client.ListedEvent;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ListRequestBody;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Lists through the Java client and HTTP, on three real nodes. Each test has its own keys. */
@Tag("extended")
class EventListTest {
    private static final String STREAM = "transactions";
    private static final String LIST = "/v1/streams/transactions/events/list?timeout_ms=30000";
    private static final String SCHEMA = """
            streams:
              transactions:
                fields:
                  card: {type: string, sensitive: true}
                  amount: int
                  note: {type: string, optional: true}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                aggregates: {card: {refunded: {function: sum, field: refunded, window: 1h}}}
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount < 100", reason: over_limit}]}
                  refund: {target: event, if_missing: reject_event, update: {refunded: "event.refunded + 1"}}
              expiring:
                fields: {card: string}
                primary_key: card
                retention: 20s
            """;

    private static final String ADMIN_SECRET = Credential.generate().getSecret();
    private static final String ANALYST_SECRET = Credential.generate().getSecret();

    private static InProcessCluster cluster;
    private static VelocityClient client;

    /** An acknowledged append or refund. */
    private record Write(long offset, String id, boolean isRefund) {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        Files.writeString(
                directory.resolve("credentials"),
                "admin %s *=admin,hash_key\nanalyst %s transactions=list\n"
                        .formatted(Credential.computeHash(ADMIN_SECRET), Credential.computeHash(ANALYST_SECRET)));
        cluster.startAllNodes();
        client = connectClient(ADMIN_SECRET);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void everyPageIsExactAtItsPositionDuringWritesCheckpointsAndARestart() throws Exception {
        List<Write> writes = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> writeHistory("busy", writes));
        List<EventPage> pages = new ArrayList<>();
        while (!writer.isDone()) {
            pages.add(client.listEvents(STREAM, ListRequest.forKey("busy").withLimit(40)));
            if (pages.size() == 30) {
                cluster.stopNode(1);
                cluster.startNode(1);
            }
        }
        writer.join();
        cluster.startAllNodes();

        assertThat(pages).hasSizeGreaterThan(10);
        for (EventPage page : pages) {
            List<String> expected =
                    computeExpectedEvents(writes, page.position().offset());
            assertThat(describeEvents(page.events())).isEqualTo(expected.subList(0, Math.min(40, expected.size())));
            assertThat(page.cursor() != null).isEqualTo(expected.size() > 40);
        }
        List<ListedEvent> events = new ArrayList<>();
        ListRequest request = ListRequest.forKey("busy").withLimit(7);
        do {
            ReadOptions options = ReadOptions.DEFAULTS.withPinnedNode(1 + events.size() % 3);
            EventPage page = client.listEvents(STREAM, request, options);
            events.addAll(page.events());
            request = request.withCursor(page.cursor());
        } while (request.cursor() != null);
        assertThat(describeEvents(events)).isEqualTo(computeExpectedEvents(writes, Long.MAX_VALUE));
    }

    @Test
    void listsOutcomesAndATimeRangeForACallerWithoutTheHashKey() throws IOException {
        long time = System.currentTimeMillis() - 10_000;
        client.append(STREAM, createCharge("e1", "4111", 1).withTime(time + 2));
        client.checkpoint();
        client.append(STREAM, createCharge("e2", "4111", 500).withTime(time).withDecision("authorize"));
        client.append(STREAM, createCharge("e3", "4111", 3).withTime(time + 1).withDecision("authorize"));
        client.decide(STREAM, DecisionRequest.of("refund", "r-absent", "4111").withEventId("absent"));

        try (VelocityClient analyst = connectClient(ANALYST_SECRET)) {
            List<ListedEvent> events =
                    analyst.listEvents(STREAM, ListRequest.forKey("4111")).events();
            assertThat(events).extracting(ListedEvent::id).containsExactly("e3", "e2", "e1");
            assertThat(events).extracting(ListedEvent::rejected).containsExactly(false, true, false);
            assertThat(events.getLast().fields())
                    .isEqualTo(client.readEvent(STREAM, "4111", "e1", ReadOptions.DEFAULTS)
                            .event()
                            .fields());
        }
        JsonNode page = postList("{'key':'4111','limit':1,'from':%s,'to':%s}".formatted(time, time + 2))
                .requireOk();
        assertThat(page.at("/events/0/outcome").asString()).isEqualTo("approved");
        page = postList("{'key':'4111','from':%s,'to':%s,'cursor':'%s'}"
                        .formatted(time, time + 2, page.get("cursor").asString()))
                .requireOk();
        assertThat(page.get("events")).hasSize(1);
        assertThat(page.at("/events/0/reason").asString()).isEqualTo("over_limit");
        assertThat(page.at("/events/0/fields/card").asString()).startsWith("hash:");
        assertThat(page.has("cursor")).isFalse();
        assertThat(postList("{'key':'unknown'}").requireOk().get("events")).isEmpty();
    }

    @Test
    void anAdministratorLoadsAnEventWithItsMutableValues() {
        Event labeled = createCharge("e1", "loaded", 1).with("refunded", 5);
        assertThatThrownBy(() -> client.append(STREAM, labeled)).hasMessageContaining("only a decision can set it");
        assertThatThrownBy(
                        () -> client.append(STREAM, labeled.withMutableValues().withDecision("authorize")))
                .hasMessageContaining("needs a recorded outcome");

        assertThat(client.append(STREAM, labeled.withMutableValues())
                        .aggregates()
                        .getLong("refunded"))
                .isEqualTo(5);
        client.checkpoint();
        client.decide(STREAM, DecisionRequest.of("refund", "r-loaded", "loaded").withEventId("e1"));

        AppendResult retry = client.append(STREAM, labeled.withMutableValues());
        assertThat(retry.isDuplicate()).isTrue();
        assertThat(retry.aggregates().getLong("refunded")).isEqualTo(6);
        assertThat(describeEvents(
                        client.listEvents(STREAM, ListRequest.forKey("loaded")).events()))
                .containsExactly("e1=6");
    }

    /** The partition is idle, so its log time is seconds behind the clock. */
    @Test
    void listsExactlyTheEventsThatAreRetainedAtTheTimeOfTheAnswer() {
        long retentionMillis = 20_000;
        long startTime = System.currentTimeMillis();
        List<Long> times = new ArrayList<>();
        for (long time = startTime - 10_000; time < startTime - 6000; time += 400) {
            client.append(
                    "expiring", Event.withId("e" + time).with("card", "idle").withTime(time));
            times.addFirst(time);
        }

        InProcessCluster.waitUntil("all events have expired", () -> {
            EventPage page = client.listEvents("expiring", ListRequest.forKey("idle"));
            assertThat(page.events())
                    .extracting(ListedEvent::time)
                    .isEqualTo(times.stream()
                            .filter(time -> time > page.asOf() - retentionMillis)
                            .toList());
            return page.events().isEmpty();
        });
    }

    @Test
    void servesListingsAndTheFeedWhileManyListingsWait() throws IOException {
        Token token = client.append(STREAM, createCharge("e1", "waiting", 1)).getToken();
        Map<Integer, Long> unreachedOffsets = token.getOffsets();
        unreachedOffsets.replaceAll((_, offset) -> offset + (1L << 40));
        String waitingRequest = RawHttpConnection.formatRequest(
                "POST",
                LIST.replace("30000", "600000") + "&min_position=" + Token.of(token.getClusterId(), unreachedOffsets),
                "{'key':'waiting'}",
                "Authorization: Bearer " + ADMIN_SECRET);
        List<RawHttpConnection> connections = new ArrayList<>();
        try (var http = new RawHttpConnection(cluster.getHttpPort(1))) {
            // Exceeds the feed's limit of one page per 128 MiB of heap.
            while (connections.size() < 8 + (Runtime.getRuntime().maxMemory() >> 27)) {
                connections.add(new RawHttpConnection(cluster.getHttpPort(1)));
                connections.getLast().send(waitingRequest);
            }

            for (int count = 0; count < 20; count++) {
                assertThat(http.post(LIST, "{'key':'waiting'}", "Authorization: Bearer " + ANALYST_SECRET)
                                .requireOk()
                                .get("events"))
                        .hasSize(1);
            }
            http.send(RawHttpConnection.formatRequest(
                    "GET",
                    "/v1/streams/expiring/outcomes?timeout_ms=30000",
                    "",
                    "Authorization: Bearer " + ADMIN_SECRET));
            assertThat(http.readResponse().requireOk().get("outcomes")).isEmpty();
        } finally {
            for (RawHttpConnection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void endsAPageOfLargeEventsEarly() {
        for (int index = 0; index < 100; index++) {
            client.append(STREAM, createCharge("e" + index, "large", 1).with("note", "n".repeat(15_000)));
        }

        EventPage first = client.listEvents(STREAM, ListRequest.forKey("large"));
        EventPage second = client.listEvents(STREAM, ListRequest.forKey("large").withCursor(first.cursor()));

        assertThat(first.events()).hasSizeBetween(60, 71);
        assertThat(second.events()).hasSize(100 - first.events().size());
        assertThat(second.cursor()).isNull();
    }

    @Test
    void refusesInvalidRequests() throws IOException {
        client.append(STREAM, createCharge("e1", "invalid", 1));
        client.append(STREAM, createCharge("e2", "invalid", 1));
        String cursor = client.listEvents(STREAM, ListRequest.forKey("invalid").withLimit(1))
                .cursor();

        postList("{}").requireProblem(400, "invalid_input", "'key' is required");
        postList("{'key':'k','limit':1001}").requireProblem(400, "invalid_input", "limit must be 1 to 1000");
        postList("{'key':'k','from':1800000000}").requireProblem(400, "invalid_input", "epoch milliseconds");
        postList("{'key':'k','cursor':'x'}").requireProblem(400, "invalid_token", "malformed cursor");
        // A cursor has 8 bits of its key, so one other key can match.
        assertThat(Stream.of("a", "b", "c", "d")
                        .map(key -> client.listEventsAsync(
                                        STREAM, ListRequest.forKey(key).withCursor(cursor), ReadOptions.DEFAULTS)
                                .handle((_, failure) -> String.valueOf(failure))
                                .join()))
                .anyMatch(message -> message.contains("another stream or key"));
    }

    @Test
    void givesNoPageWithAGapBeforeItsCursor() {
        client.append(STREAM, createCharge("e1", "behind", 1));
        EventPage page = client.listEvents(STREAM, ListRequest.forKey("behind"));
        var key = new ByteWriter();
        String hash = (String) page.events().getFirst().fields().get("card");
        PackedText.write(key, hash.substring(hash.lastIndexOf(':') + 1));
        String laterCursor = new ListRequestBody(0, key.toByteArray(), 1, 0, 0, "")
                .createCursor(page.position().offset() + (1L << 40));
        ReadOptions stale = ReadOptions.DEFAULTS.withMaxStalenessMillis(60_000).withTimeout(Duration.ofSeconds(2));

        assertThatThrownBy(() ->
                        client.listEvents(STREAM, ListRequest.forKey("behind").withCursor(laterCursor), stale))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.isRetryable()).isTrue());
    }

    /** Appends and refunds events of {@code card} among those of other cards, and takes checkpoints. */
    private static void writeHistory(String card, List<Write> writes) {
        var random = new SplittableRandom(1);
        for (int index = 0; index < 150; index++) {
            List<CompletableFuture<AppendResult>> others = new ArrayList<>();
            for (int count = 0; count < 300; count++) {
                others.add(client.appendAsync(
                        STREAM, createCharge(index + "-" + count, "other-" + random.nextInt(5000), 1)));
            }
            AppendResult result = client.append(STREAM, createCharge("e" + index, card, 1));
            writes.add(new Write(
                    Objects.requireNonNullElse(result.originalPosition(), result.position())
                            .offset(),
                    "e" + index,
                    false));
            String id = "e" + random.nextInt(Math.max(0, index - 60), index + 1);
            DecisionResult refund = client.decide(
                    STREAM, DecisionRequest.of("refund", "r" + index, card).withEventId(id));
            writes.add(new Write(refund.position().offset(), id, true));
            others.forEach(CompletableFuture::join);
            if (index % 20 == 10) {
                // It fails while a node is down.
                client.checkpointAsync().exceptionally(_ -> null).join();
            }
        }
    }

    private static List<String> computeExpectedEvents(List<Write> writes, long offset) {
        SequencedMap<String, Integer> refundCounts = new LinkedHashMap<>();
        writes.stream()
                .filter(write -> write.offset <= offset)
                .forEach(write -> refundCounts.merge(write.id, write.isRefund ? 1 : 0, Integer::sum));
        return refundCounts.reversed().entrySet().stream().map(Object::toString).toList();
    }

    private static List<String> describeEvents(List<ListedEvent> events) {
        return events.stream()
                .map(event -> event.id() + "=" + event.fields().get("refunded"))
                .toList();
    }

    private static Event createCharge(String id, String card, long amount) {
        return Event.withId(id).with("card", card).with("amount", amount);
    }

    private static VelocityClient connectClient(String secret) {
        return cluster.createClientBuilder()
                .credential(Credential.parse(secret).allowPlaintext())
                .connect();
    }

    private static RawHttpConnection.Response postList(String body) throws IOException {
        try (var connection = new RawHttpConnection(cluster.getHttpPort(2))) {
            return connection.post(LIST, body, "Authorization: Bearer " + ANALYST_SECRET);
        }
    }
}
