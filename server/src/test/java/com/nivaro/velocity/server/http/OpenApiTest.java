package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Compares {@code /openapi.json} with the routes, and with real exchanges on {@code examples/fraud-rules.yaml}. */
class OpenApiTest {
    private static final Path SCHEMA_FILE = Path.of("../examples/fraud-rules.yaml");
    private static final String BASE = "/v1/streams/transactions";

    private static InProcessCluster cluster;
    private static RawHttpConnection http;
    private static ApiContract contract;

    private final Set<Route> successfulRoutes = EnumSet.noneOf(Route.class);

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.copy(SCHEMA_FILE, directory.resolve("schema.yaml"), StandardCopyOption.REPLACE_EXISTING);
        cluster.startAllNodes();
        http = new RawHttpConnection(cluster.getHttpPort(1));
        contract = new ApiContract(http.get("/openapi.json").requireOk());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void describesRoute(Route route) {
        String path = contract.findPath(route);
        assertThat(contract.getDocument().get("paths").get(path)).hasSize(1);
        assertThat(contract.listParameters(route, "query"))
                .containsExactlyInAnyOrderElementsOf(route.getParameterNames());
        assertThat(contract.listParameters(route, "path"))
                .map(name -> "{" + name + "}")
                .containsExactlyElementsOf(Stream.of(path.split("/"))
                        .filter(segment -> segment.startsWith("{"))
                        .toList());
        assertThat(contract.getOperation(route).has("security"))
                .isEqualTo(RouteAccess.getAccess(route) == Access.PUBLIC);
    }

    @Test
    void hasNoPropertiesBesideAllOfWhichSomeGeneratorsDrop() {
        assertThat(contract.getDocument().findParents("allOf"))
                .isNotEmpty()
                .noneMatch(schema -> schema.has("properties"));
    }

    @Test
    void describesEveryErrorCodeAndNoOtherRoute() {
        JsonNode document = contract.getDocument();
        assertThat(document.get("paths")).hasSize(Route.values().length);
        assertThat(document.at("/components/schemas/Problem/allOf/1/properties/code/enum")
                        .valueStream()
                        .map(JsonNode::asString))
                .containsAll(Problem.CODES);
        assertThat(document.findValuesAsString("$ref"))
                .allMatch(reference -> document.at(reference.substring(1)).isObject());
    }

    @Test
    void everyRouteAnswersAsDescribed() throws IOException {
        exerciseAppends();
        exerciseDecisions();
        exerciseReads();
        post("/events", formatEvent("listed", "listed", 1, "")).requireOk();
        post("/events/list", "{'key':'listed','limit':1}").requireOk();
        post("/keys/erase", "{'key':'listed'}").requireOk();
        post("/events/list", "{'key':'listed'}").requireProblem(410, "erased", "has been erased");
        for (String path :
                List.of("/v1/status", "/v1/streams", "/healthz", "/readyz", "/metrics", "/openapi.json", "/")) {
            InProcessCluster.waitUntil(path, () -> getPath(path).status() == 200);
        }
        assertThat(successfulRoutes).containsExactly(Route.values());
    }

    @Test
    void problemsAreAsDescribed() throws IOException {
        post("/events", formatEvent("p1", "problems", 1, "")).requireOk();
        post("/events", formatEvent("p1", "problems", 2, "")).requireProblem(422, "identity_conflict", "");
        post("/events", formatEvent("p2", "problems", -1, "")).requireProblem(400, "invalid_input", "amount");
        post("/events", formatEvent("p3", "problems", 1, ",'decision':'unknown'"))
                .requireProblem(404, "unknown_decision", "");
        get("/keys/card/problems/events/unknown").requireProblem(404, "not_found", "no event");
        get("/keys/unknown/problems").requireProblem(404, "unknown_key_name", "");
        get("/keys/card/problems?min_position=x").requireProblem(400, "invalid_token", "min_position");
        get("/decisions/refund/outcomes/unknown").requireProblem(404, "not_found", "no outcome");
        get("/events").requireProblem(405, "method_not_allowed", "POST");
    }

    @Test
    void marksOfAnAddedAggregateAreAsDescribed() throws IOException {
        post("/events", formatEvent("before", "added", 1, "")).requireOk();
        String schema = Files.readString(SCHEMA_FILE)
                .replace("      device:\n", "      device:\n        count_1h: {function: count, window: 1h}\n");
        try (VelocityClient client = cluster.connectClient()) {
            client.submitMetadataCommand(
                    new MetadataCommand.ApplySchema(1, "test", new SchemaSource(schema, false)), false);
        }
        InProcessCluster.waitUntil(
                "the answer lists the aggregate",
                () -> getPath(BASE + "/keys/device/added").body().contains("\"incomplete\":[\"count_1h\"]"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/events {'fields':{}}",
                "/events {'id':'','fields':{'card':'c','merchant':'m','amount':1}}",
                "/events {'id':'e','fields':{'card':'c','merchant':'m','amount':1.5}}",
                "/events {'id':'e','fields':{'card':'c','merchant':'m','amount':null}}",
                "/events {'id':'e','fields':{'card':'c','merchant':'m','amount':1},'other':1}",
                "/events/batch {'event':[]}",
                "/keys/read {'keys':[{'key_name':'card'}]}",
                "/keys/read {'keys':[{'key_name':'card','key_value':'c','event_id':'e','state':true}]}",
                "/decisions/refund {'key':1}"
            })
    void documentAndServerBothRefuse(String pathAndBody) throws IOException {
        String[] parts = pathAndBody.split(" ", 2);
        assertThat(contract.validateRequest(findRoute(BASE + parts[0]), parts[1].replace('\'', '"')))
                .isNotEmpty();
        assertThat(http.post(BASE + parts[0], parts[1], "Idempotency-Key: refused")
                        .body())
                .contains("\"status\":400", "\"code\":\"invalid_input\"");
    }

    @Test
    void validationNoticesAnUndescribedOrMissingMember() throws IOException {
        RawHttpConnection.Response answer = get("/keys/card/none");
        for (String body : List.of(
                answer.body().replace("\"stale\"", "\"other\":1,\"stale\""),
                answer.body().replace("\"stale\":false,", ""))) {
            RawHttpConnection.Response changed = new RawHttpConnection.Response(200, answer.headers(), body);
            assertThatThrownBy(() -> contract.requireValidResponse(Route.READ_KEY, changed))
                    .isInstanceOf(AssertionError.class);
        }
    }

    private void exerciseAppends() throws IOException {
        String event = formatEvent("e1", "c1", 500, ",'include':['device']");
        assertThat(post("/events?include=card_merchant&exclude_current=true", event)
                        .requireOk()
                        .propertyNames())
                .contains("included", "missing");
        assertThat(post("/events", event).requireOk().propertyNames()).contains("original_position");
        assertThat(post("/events", formatEvent("e2", "c1", 200_000, ",'decision':'authorize','parameters':{}"))
                        .requireOk()
                        .propertyNames())
                .contains("outcome", "reason", "decision_id", "state");
        String events = IntStream.rangeClosed(0, 101)
                .mapToObj(index ->
                        "{'id':'b','fields':{'card':'b%s','merchant':'m','amount':1,'device':'d'}},".formatted(index))
                .collect(Collectors.joining());
        JsonNode results = post("/events/batch", "{'events':[" + events + formatEvent("b", "c1", -1, "") + "]}")
                .requireOk()
                .get("results");
        assertThat(results.findValuesAsString("code")).containsExactly("invalid_input");
    }

    private void exerciseDecisions() throws IOException {
        String refund = "{'key':'c1','event_id':'e1','parameters':{'amount':400}}";
        post("/decisions/refund", refund, "Idempotency-Key: r1").requireOk();
        assertThat(post("/decisions/refund", refund, "Idempotency-Key: r2")
                        .requireOk()
                        .propertyNames())
                .contains("reason");
        post("/decisions/set_daily_limit", "{'key':'c1','parameters':{'limit':7}}", "Idempotency-Key: l1")
                .requireOk();
        get("/decisions/refund/outcomes/r1").requireOk();
        assertThat(get("/outcomes?limit=100").requireOk().get("outcomes").findValuesAsString("decision"))
                .contains("refund", "set_daily_limit", "authorize");
    }

    private void exerciseReads() throws IOException {
        String token = get("/keys/card/c1/events/e1").requireOk().get("token").asString();
        get("/keys/card/c1/state").requireOk();
        get("/keys/card_merchant/c1,m?max_staleness_ms=10000&min_position=" + token)
                .requireOk();
        assertThat(get("/keys/device/d?sources=true&allow_partial=true")
                        .requireOk()
                        .propertyNames())
                .contains("sources", "capped");
        String key = "{'key_name':'card','key_value':'c1'%s}";
        String keys = List.of("", ",'event_id':'e1'", ",'state':true", ",'event_id':'unknown'").stream()
                .map(key::formatted)
                .collect(Collectors.joining(","));
        JsonNode results =
                post("/keys/read", "{'keys':[" + keys + "]}").requireOk().get("results");
        assertThat(results.at("/1/fields/refunded").asLong()).isEqualTo(400);
        assertThat(results.at("/2/state/daily_limit").asLong()).isEqualTo(7);
        assertThat(results.at("/3/code").asString()).isEqualTo("not_found");
    }

    private RawHttpConnection.Response get(String target) throws IOException {
        return checkResponse(BASE + target, http.get(addTimeout(BASE + target)));
    }

    private RawHttpConnection.Response post(String target, String body, String... headers) throws IOException {
        assertThat(contract.validateRequest(findRoute(BASE + target), body.replace('\'', '"')))
                .as(body)
                .isEmpty();
        return checkResponse(BASE + target, http.post(addTimeout(BASE + target), body, headers));
    }

    private RawHttpConnection.Response getPath(String path) {
        try {
            return checkResponse(path, http.get(path));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private RawHttpConnection.Response checkResponse(String target, RawHttpConnection.Response response) {
        Route route = findRoute(target);
        contract.requireValidResponse(route, response);
        if (response.status() == 200) {
            successfulRoutes.add(route);
        }
        return response;
    }

    private static Route findRoute(String target) {
        return Route.find(RequestTarget.parse(target).segments());
    }

    private static String addTimeout(String target) {
        return target + (target.contains("?") ? "&" : "?") + "timeout_ms=30000";
    }

    private static String formatEvent(String id, String card, long amount, String otherMembers) {
        return "{'id':'%s','fields':{'card':'%s','merchant':'m','amount':%s}%s}"
                .formatted(id, card, amount, otherMembers);
    }
}
