package com.nivaro.velocity.server.http;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.RawConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every route and frame type with no, a wrong, an insufficient and a sufficient credential. */
class AuthorizationTest {
    private static final String STREAM = "transactions";
    private static final String CARD = "4111111111111111";
    private static final String NO_CREDENTIAL = "none";
    private static final String WRONG_CREDENTIAL = "wrong";
    private static final Map<String, String> GRANTS_BY_NAME = Map.of(
            "append", STREAM + "=append",
            "read", STREAM + "=read",
            "decide", STREAM + "=decide",
            "stream-admin", STREAM + "=admin",
            "other-stream", "other=admin",
            "not-admin", "*=append,read,decide");
    private static final Map<String, Credential> CREDENTIALS_BY_NAME = new ConcurrentHashMap<>();
    private static final String SECOND_STREAM = """
              other:
                fields: {user: string}
                primary_key: user
                aggregates: {user: {count_5m: {function: count, window: 5m}}}
                decisions: {refund: {target: event, require: [{condition: "true", reason: never}]}}
            """;

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n");
        Path schemaFile = directory.resolve("schema.yaml");
        Files.writeString(schemaFile, Files.readString(schemaFile) + SECOND_STREAM);
        writeCredentials("temporary", "*=append");
        cluster.startAllNodes();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** Pins the lists, so that weakening a requirement takes a change here too. */
    @Test
    void onlyProbesAndTheStaticPageArePublicAndOperatorRequestsNeedAdmin() {
        assertThat(EnumSet.allOf(Route.class))
                .filteredOn(route -> RouteAccess.getAccess(route) == Access.PUBLIC)
                .containsExactly(Route.STATUS_PAGE, Route.HEALTH, Route.READINESS);
        assertThat(EnumSet.allOf(FrameType.class)).noneMatch(type -> type.getAccess() == Access.PUBLIC);
        assertThat(List.of(FrameType.CHECKPOINT, FrameType.ACCEPT_DATA_LOSS, FrameType.CONFIRM_DISKS))
                .allMatch(type -> type.getAccess() == Access.ADMINISTER_CLUSTER);
    }

    @ParameterizedTest
    @EnumSource
    void checksRoute(Route route) throws IOException {
        String method = route.getAllowedMethods().split(",", -1)[0];
        String target =
                route.getPathPattern().replace("streams/*", "streams/" + STREAM).replace("*", CARD);
        Access access = RouteAccess.getAccess(route);
        for (String name : List.of(NO_CREDENTIAL, WRONG_CREDENTIAL)) {
            RawHttpConnection.Response response = sendHttp(name, method, target, "{}");
            if (access == Access.PUBLIC) {
                assertThat(response.status()).isIn(200, 503);
            } else {
                response.requireProblem(401, "unauthenticated", "credential");
                assertThat(response.headers()).containsEntry("www-authenticate", "Bearer");
            }
        }
        for (String name : GRANTS_BY_NAME.keySet()) {
            RawHttpConnection.Response response = sendHttp(name, method, target, "{}");
            if (getAllowedNames(access).contains(name)) {
                assertThat(response.status()).as(name).isNotIn(401, 403);
            } else {
                response.requireProblem(403, "forbidden", "'%s' lacks role".formatted(name));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void refusesFrameTypeWithoutAValidCredential(FrameType type) throws IOException {
        for (String name : List.of(NO_CREDENTIAL, WRONG_CREDENTIAL)) {
            try (Socket socket = sendHelloAndRequest(name, type)) {
                ByteReader response = RawConnection.readAnyFrame(socket);
                assertThat(FrameType.read(response)).isEqualTo(FrameType.RESPONSE);
                response.readVarLong();
                assertThat(response.readByte()).isEqualTo(ErrorCode.UNAUTHENTICATED.getWireCode());
                assertThat(socket.getInputStream().read()).isNegative();
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = "CLOCK", mode = EnumSource.Mode.EXCLUDE) // It is no request, and has no response.
    void checksFrameType(FrameType type) throws IOException {
        for (String name : GRANTS_BY_NAME.keySet()) {
            try (Socket socket = sendHelloAndRequest(name, type)) {
                assertThat(FrameType.read(RawConnection.readFrame(socket))).isEqualTo(FrameType.WELCOME);
                ByteReader response = RawConnection.readResponse(socket);
                assertThat(response.readByte() != ErrorCode.FORBIDDEN.getWireCode())
                        .as(name)
                        .isEqualTo(getAllowedNames(type.getAccess()).contains(name));
            }
        }
    }

    @Test
    void appendRoleNeitherReadsNorBinds() throws IOException {
        String body = "{'id':'h1','fields':{'card':'%s','merchant':'m','amount':1}%%s}".formatted(CARD);
        String events = "/v1/streams/transactions/events";
        sendHttp("append", "POST", events + "?timeout_ms=60000", body.formatted(""))
                .requireOk();
        sendHttp("append", "POST", events + "?include=merchant", body.formatted(""))
                .requireProblem(403, "forbidden", "role read");
        sendHttp("append", "POST", events + "?features=any", body.formatted(""))
                .requireProblem(403, "forbidden", "role read");
        String batch = "{'events':[%s]}".formatted(body.formatted(",'include':['merchant']"));
        assertThat(sendHttp("append", "POST", events + "/batch", batch).body())
                .contains("forbidden")
                .doesNotContain("count_5m");

        DecisionRequest refund = DecisionRequest.of("refund", "r1", CARD).withEventId("b1");
        try (VelocityClient appender = buildClient("append");
                VelocityClient decider = buildClient("decide")) {
            assertThat(appender.append(
                                    STREAM, createEvent("b1"), AppendOptions.DEFAULTS.withInclude(List.of("merchant")))
                            .missing())
                    .containsExactly("merchant");
            assertRefused(
                    () -> appender.append(STREAM, createEvent("b2"), AppendOptions.DEFAULTS.withFeatureSet("any")),
                    ErrorCode.FORBIDDEN);
            assertRefused(() -> appender.read(STREAM, "merchant", "m"), ErrorCode.FORBIDDEN);
            assertRefused(() -> appender.decide(STREAM, refund.with("amount", 2)), ErrorCode.FORBIDDEN);
            assertThat(decider.decide(STREAM, refund.with("amount", 1)).approved())
                    .isTrue();
        }
    }

    @Test
    void lostTokenStopsNoDecisionWithoutTheDecideRole() throws IOException {
        try (VelocityClient decider = buildClient("decide")) {
            DecisionRequest refund =
                    DecisionRequest.of("refund", "r3", CARD).withEventId("none").with("amount", 1);
            DecisionResult first = decider.decide(STREAM, refund);
            Token unreached = Token.of(
                    first.getToken().getClusterId(),
                    Map.of(first.position().partition(), first.position().offset() + 1000));

            sendHttp(
                            "append",
                            "POST",
                            "/v1/streams/transactions/events?timeout_ms=60000&min_position=" + unreached,
                            "{}")
                    .requireProblem(400, "invalid_token", "is lost");

            assertThat(decider.decide(STREAM, refund).replayed()).isTrue();
        }
    }

    @Test
    void outcomeOfAnotherStreamIsNotFoundByItsIdempotencyKey() throws IOException {
        int partition;
        try (VelocityClient client = buildClient("decide")) {
            partition = client.decide(
                            STREAM,
                            DecisionRequest.of("refund", "r2", CARD)
                                    .withEventId("none")
                                    .with("amount", 1))
                    .position()
                    .partition();
            assertThat(client.findOutcome(STREAM, "refund", "r2")).isPresent();
        }
        ByteReader response = readOutcomeAsOtherStream(partition, new byte[] {1});
        assertThat(response.readByte()).isEqualTo(Responses.STATUS_OK);
        assertThat(response.readBytes(response.getRemaining()))
                .endsWith(0)
                .asString()
                .doesNotContain("event_not_found");
        for (byte[] streamId : List.of(new byte[] {0}, new byte[0])) {
            assertThat(readOutcomeAsOtherStream(partition, streamId).readByte())
                    .isEqualTo(ErrorCode.FORBIDDEN.getWireCode());
        }
    }

    @Test
    void clientFailsAtOnceWithoutValidCredential() {
        for (String name : List.of(NO_CREDENTIAL, WRONG_CREDENTIAL)) {
            try (VelocityClient client = buildClient(name)) {
                assertRefused(() -> client.append(STREAM, createEvent("a")), ErrorCode.UNAUTHENTICATED);
            }
        }
    }

    @Test
    void refusesUnknownRouteAndLargeBodyBeforeReadingIt() throws IOException {
        sendHttp(NO_CREDENTIAL, "GET", "/v2", "").requireProblem(401, "unauthenticated", "required");
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            http.send("POST /v1/streams/transactions/events/batch HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n");
            http.readResponse().requireProblem(401, "unauthenticated", "required");
        }
    }

    @Test
    void revocationReachesOpenConnectionsAndIsAudited() throws IOException {
        try (VelocityClient client = buildClient("temporary")) {
            client.append(STREAM, createEvent("t1"));
            writeCredentials("successor", "*=admin");
            waitUntil(
                    "the open connections are closed",
                    () -> client.appendAsync(STREAM, createEvent("t1"))
                            .handle((_, failure) -> failure instanceof VelocityException refusal
                                    && refusal.getCode() == ErrorCode.UNAUTHENTICATED)
                            .join());
        }
        sendHttp("temporary", "GET", "/v1/status", "").requireProblem(401, "unauthenticated", "revoked");
        try (VelocityClient client = buildClient("successor")) {
            client.checkpoint();
        }
        waitUntil(
                "the action is audited", () -> readAuditLog().contains("binary:CHECKPOINT\",\"detail\":\"partition="));
        assertThat(readAuditLog())
                .contains("\"event\":\"credential_removed\",\"detail\":\"temporary\"")
                .contains("\"event\":\"admin_action\",\"credential\":\"successor\",\"address\":\"127.0.0.1:")
                .contains("\"event\":\"unauthenticated\"")
                .doesNotContain("velocity_", CARD);
    }

    private static Set<String> getAllowedNames(Access access) {
        return switch (access) {
            case PUBLIC, AUTHENTICATED -> GRANTS_BY_NAME.keySet();
            case APPEND_TO_STREAM -> Set.of("append", "stream-admin", "not-admin");
            case READ_STREAM -> Set.of("read", "stream-admin", "not-admin");
            case DECIDE_ON_STREAM -> Set.of("decide", "stream-admin", "not-admin");
            case LIST_STREAM, EXPORT_STREAM, ERASE_IN_STREAM -> Set.of("stream-admin");
            case READ_STREAM_OUTCOME -> Set.of("read", "decide", "stream-admin", "not-admin");
            case READ_ANY_STREAM -> Set.of("read", "stream-admin", "other-stream", "not-admin");
            case READ_ANY_STREAM_OUTCOME -> Set.of("read", "decide", "stream-admin", "other-stream", "not-admin");
            case DECIDE_ON_ANY_STREAM -> Set.of("decide", "stream-admin", "other-stream", "not-admin");
            case WRITE_ANY_STREAM -> Set.of("append", "decide", "stream-admin", "other-stream", "not-admin");
            case ADMINISTER_CLUSTER -> Set.of();
        };
    }

    private static Credential getCredential(String name) {
        return name.equals(NO_CREDENTIAL)
                ? null
                : CREDENTIALS_BY_NAME.computeIfAbsent(name, _ -> Credential.generate());
    }

    private static void writeCredentials(String extraName, String extraGrant) throws IOException {
        String lines = GRANTS_BY_NAME.entrySet().stream()
                .map(entry -> formatLine(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining());
        Files.writeString(directory.resolve("credentials"), lines + formatLine(extraName, extraGrant));
    }

    private static String formatLine(String name, String grant) {
        return "%s %s %s\n"
                .formatted(name, Credential.computeHash(getCredential(name).getSecret()), grant);
    }

    private static RawHttpConnection.Response sendHttp(String name, String method, String target, String body)
            throws IOException {
        Credential credential = getCredential(name);
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            String header = credential == null ? "Accept: */*" : "Authorization: Bearer " + credential.getSecret();
            http.send(RawHttpConnection.formatRequest(method, target, body, header));
            return http.readResponse();
        }
    }

    /** The body is all zeros, so it names stream 0 wherever the frame type has its stream. */
    private static Socket sendHelloAndRequest(String name, FrameType type) throws IOException {
        ByteWriter frames = createHello(name);
        int prefixOffset = type.beginFrame(frames);
        frames.writeVarLong(1).writeVarLong(0).writeVarLong(100).writeBytes(new byte[4]);
        frames.endLengthPrefix(prefixOffset);
        return RawConnection.openSocket(cluster.getPort(1), frames);
    }

    /** Node 3 has one shard, which holds every partition. */
    private static ByteReader readOutcomeAsOtherStream(int partition, byte[] streamId) throws IOException {
        ByteWriter frames = createHello("other-stream");
        int prefixOffset = FrameType.READ_OUTCOME.beginFrame(frames);
        PackedText.write(
                frames.writeVarLong(1)
                        .writeVarLong(partition)
                        .writeVarLong(60_000)
                        .writeBytes(new byte[2]),
                "r2");
        frames.writeBytes(streamId).endLengthPrefix(prefixOffset);
        try (Socket socket = RawConnection.openSocket(cluster.getPort(3), frames)) {
            RawConnection.readFrame(socket);
            return RawConnection.readResponse(socket);
        }
    }

    private static ByteWriter createHello(String name) {
        return RawConnection.createClientHello(
                getCredential(name) == null ? "" : getCredential(name).getSecret(), 0);
    }

    private static VelocityClient buildClient(String name) {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .credential(getCredential(name))
                .timeout(Duration.ofSeconds(60))
                .build();
    }

    private static Event createEvent(String id) {
        return Event.withId(id).with("card", CARD).with("merchant", "m").with("amount", 5);
    }

    private static void assertRefused(Runnable call, ErrorCode expectedCode) {
        InProcessCluster.assertRefused(expectedCode, call::run);
    }

    private static String readAuditLog() {
        try {
            return Files.readString(directory.resolve("data-1/audit.jsonl"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
