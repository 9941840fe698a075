package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Key state, guarded appends and retention over HTTP. */
@Tag("extended")
class HardLimitApiTest {
    private static final String TIMEOUT = "?timeout_ms=30000";
    private static final String PAYMENTS = "/v1/streams/payments";
    private static final String EVENTS = PAYMENTS + "/events" + TIMEOUT;
    private static final String SET_LIMIT = PAYMENTS + "/decisions/set_limit" + TIMEOUT;
    private static final String SCHEMA = """
            streams:
              payments:
                fields: {card: {type: string, sensitive: true}, merchant: string, amount: int}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                state: {limit: {type: int, default: 100}}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 1h, where: "!event.declined"}
                    declines: {function: count, window: 10m, where: event.declined}
                  merchant:
                    declines: {function: count, window: 10m, where: event.declined}
                required_decision: authorize
                decisions:
                  authorize:
                    target: append
                    parameters: {overdraft: {type: int, default: 0}}
                    require:
                      - {condition: "aggregates.spend + event.amount <= state.limit + params.overdraft", reason: over_limit}
                    on_decline: {declined: "true"}
                  set_limit:
                    target: key
                    parameters: {limit: {type: int, min: 0}}
                    update: {limit: params.limit}
              logins:
                retention: 2s
                fields: {user: string, agent: string}
                primary_key: user
                decisions:
                  review: {target: event}
            """;

    private static Path directory;
    private static InProcessCluster cluster;
    private static RawHttpConnection http;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        cluster = new InProcessCluster(directory, "");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        cluster.startAllNodes();
        http = new RawHttpConnection(cluster.getHttpPort(1));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        cluster.close();
    }

    @Test
    void declinesBeyondTheLimitAndReplaysTheOutcome() throws IOException {
        JsonNode approved = http.post(EVENTS, formatCharge("e1", 70, "")).requireOk();
        assertThat(approved.get("outcome").asString()).isEqualTo("approved");
        JsonNode declined = http.post(EVENTS + "&include=merchant", formatCharge("e2", 31, ""))
                .requireOk();
        assertThat(declined.get("reason").asString()).isEqualTo("over_limit");
        assertThat(declined.get("fields")).hasToString("{\"declined\":true}");
        assertThat(declined.get("aggregates")).hasToString("{\"spend\":70,\"declines\":1}");
        assertThat(declined.at("/included/merchant/aggregates/declines").asLong())
                .isEqualTo(1);

        http.post(SET_LIMIT, "{'key':'c1','parameters':{'limit':101}}", "Idempotency-Key: raise")
                .requireOk();
        JsonNode replayed = http.post(EVENTS, formatCharge("e2", 31, "")).requireOk();
        assertThat(replayed.get("status").asString()).isEqualTo("duplicate");
        assertThat(replayed.get("replayed").asBoolean()).isTrue();
        for (String member : List.of("outcome", "reason", "decision_id", "state")) {
            assertThat(replayed.get(member)).isEqualTo(declined.get(member));
        }
        String withOverdraft = ",'parameters':{'overdraft':9},'exclude_current':true";
        http.post(EVENTS, formatCharge("e2", 31, withOverdraft)).requireProblem(422, "identity_conflict", "");
        JsonNode overdrawn =
                http.post(EVENTS, formatCharge("e3", 40, withOverdraft)).requireOk();
        assertThat(overdrawn.get("outcome").asString()).isEqualTo("approved");
        assertThat(overdrawn.at("/aggregates/spend").asLong()).isEqualTo(70);

        assertThat(http.get(PAYMENTS + "/outcomes" + TIMEOUT)
                        .requireOk()
                        .get("outcomes")
                        .values())
                .filteredOn(outcome -> outcome.has("event_id"))
                .extracting(outcome -> outcome.get("decision_id"))
                .containsExactly(approved.get("decision_id"), declined.get("decision_id"), overdrawn.get("decision_id"))
                .doesNotHaveDuplicates();
    }

    @Test
    void refusesAnAppendThatBypassesOrMisnamesTheDecision() throws IOException {
        String event = "{'id':'x','fields':{'card':'c1','merchant':'m','amount':1}%s}";
        http.post(EVENTS, event.formatted("")).requireProblem(400, "invalid_input", "authorize");
        http.post(EVENTS, event.formatted(",'decision':'other'")).requireProblem(404, "unknown_decision", "other");
        http.post(EVENTS, event.formatted(",'decision':'set_limit','parameters':{'limit':1}"))
                .requireProblem(400, "invalid_input", "target: append");
        http.post(EVENTS, event.formatted(",'parameters':{'overdraft':1}"))
                .requireProblem(400, "invalid_input", "must name a decision");
    }

    @Test
    void keepsAnIdempotencyKeyFreeUntilARequestIsValid() throws IOException {
        String header = "Idempotency-Key: corrected";
        String state = PAYMENTS + "/keys/card/c2/state" + TIMEOUT;
        http.post(SET_LIMIT, "{'key':'other','parameters':{'limit':-1}}", header)
                .requireProblem(400, "invalid_input", "limit");
        http.post(SET_LIMIT, "{'key':'other','event_id':'e','parameters':{'limit':1}}", header)
                .requireProblem(400, "invalid_input", "event_id");
        http.post(PAYMENTS + "/decisions/authorize" + TIMEOUT, "{'key':'other'}", header)
                .requireProblem(400, "invalid_input", "target: append");
        http.post(PAYMENTS + "/decisions/unknown" + TIMEOUT, "{'key':'other'}", header)
                .requireProblem(404, "unknown_decision", "unknown");
        assertThat(http.get(state).requireOk().at("/state/limit").asLong()).isEqualTo(100);

        JsonNode approved = http.post(SET_LIMIT, "{'key':'c2','parameters':{'limit':5}}", header)
                .requireOk();
        assertThat(approved.get("state"))
                .hasToString("{\"limit\":5}")
                .isEqualTo(http.get(state).requireOk().get("state"));
        http.post(SET_LIMIT, "{'key':'c2','parameters':{'limit':6}}", header)
                .requireProblem(422, "identity_conflict", "");
        http.get(PAYMENTS + "/keys/merchant/m/state" + TIMEOUT).requireProblem(404, "unknown_key_name", "primary key");
    }

    /** The event expires after 11 s, and an idle partition advances its log time every 5 s. */
    @Test
    void deletesAnExpiredEventFromAnIdlePartitionAndKeepsItsDecision() throws IOException {
        String agent = "an agent that no other record contains";
        String logins = "/v1/streams/logins";
        String event = "{'id':'l1','time':%s,'fields':{'user':'u','agent':'%s'}}"
                .formatted(System.currentTimeMillis() + 9_000, agent);
        String review = "{'key':'u','event_id':'l1'}";
        http.post(logins + "/events" + TIMEOUT, event).requireOk();
        try (VelocityClient client = cluster.connectClient()) {
            client.checkpoint();
            assertThat(isInRecordFiles(agent)).isTrue();
            JsonNode outcome = http.post(logins + "/decisions/review" + TIMEOUT, review, "Idempotency-Key: l1")
                    .requireOk();
            InProcessCluster.waitUntil("the event has left every node's record files", () -> {
                client.checkpoint();
                return !isInRecordFiles(agent);
            });
            http.get(logins + "/keys/user/u/events/l1" + TIMEOUT).requireProblem(404, "not_found", "");
            http.post(logins + "/events" + TIMEOUT, event).requireProblem(400, "invalid_input", "retention");
            assertThat(http.post(logins + "/decisions/review" + TIMEOUT, review, "Idempotency-Key: l1")
                            .requireOk()
                            .get("position"))
                    .isEqualTo(outcome.get("position"));
        }
    }

    /** Also returns true if a file disappears during the search. */
    private static boolean isInRecordFiles(String text) {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(
                            path -> path.toString().matches(".*/partition-\\d+/(manifest|store-\\d+/(?!window).*)"))
                    .toList()) {
                if (Files.readString(path, StandardCharsets.ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException _) {
            return true;
        }
    }

    private static String formatCharge(String id, long amount, String extraMembers) {
        return "{'id':'%s','decision':'authorize','fields':{'card':'c1','merchant':'m','amount':%s}%s}"
                .formatted(id, amount, extraMembers);
    }
}
