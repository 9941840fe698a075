package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.SecurityConfig;
import com.nivaro.velocity.server.metrics.MetricsRegistry;
import com.nivaro.velocity.server.network.CallerClocks;
import com.nivaro.velocity.server.security.NodeSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Framing, limits and strict parsing, on a gateway whose node never answers. */
class HttpProtocolTest {
    private static final String EVENTS = "/v1/streams/s/events";
    private static final long BUDGET_BYTES = 100_000;
    private static final CallerClocks CALLER_CLOCKS = new CallerClocks(5_000, InstantSource.system());
    private static final int MAX_CONNECTION_COUNT = 16;
    private static final String SHORT_WRITE =
            RawHttpConnection.formatRequest("POST", EVENTS + "?timeout_ms=600", "{\"id\":\"e\",\"fields\":{}}");
    private static final String LONG_WRITE = SHORT_WRITE.replace("timeout_ms=600", "timeout_ms=2000");
    private static final String LARGE_READ =
            RawHttpConnection.formatRequest("GET", "/v1/streams/s/keys/card/c?timeout_ms=30", " ".repeat(50_000));

    private final ReentrantLock readinessLock = new ReentrantLock();
    private final BufferBudget gatewayBudget = new BufferBudget(BUDGET_BYTES, Duration.ofSeconds(60));
    private ServerSocket silentNode;
    private NodeSecurity security;
    private HttpGateway gateway;
    private RawHttpConnection http;

    @BeforeEach
    void startGateway() throws IOException {
        silentNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        security = new NodeSecurity(SecurityConfig.DISABLED, 1);
        gateway = HttpGateway.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                "127.0.0.1:" + silentNode.getLocalPort(),
                "a",
                null,
                security,
                CALLER_CLOCKS,
                new MetricsRegistry(),
                () -> {
                    readinessLock.lock();
                    try {
                        return true;
                    } finally {
                        readinessLock.unlock();
                    }
                },
                new HttpGateway.Limits(gatewayBudget, MAX_CONNECTION_COUNT));
        http = new RawHttpConnection(gateway.getAddress().getPort());
    }

    @AfterEach
    void closeGateway() throws IOException {
        http.close();
        gateway.close();
        silentNode.close();
        security.close();
    }

    @Test
    void answersProbesThatUseOptions() throws IOException {
        http.send(RawHttpConnection.formatRequest("OPTIONS", "/healthz", ""));
        http.readResponse().requireOk();
        for (String path : List.of("/readyz", "/")) {
            http.send(RawHttpConnection.formatRequest("OPTIONS", path, ""));
            http.readResponse().requireProblem(503, "no_quorum", "/v1/status");
        }
    }

    @Test
    void acceptsATargetInAbsoluteFormAndChecksItsAuthority() throws IOException {
        http.get("http://127.0.0.1:7401/healthz").requireOk();
        http.get("HTTPS://localhost/v1/streams/s/keys/card/c?sources=1")
                .requireProblem(400, "invalid_input", "'sources'");
        http.get("http://rebound.example/v1/status").requireProblem(403, "forbidden", "http_hosts");
    }

    @Test
    void closesTheLongestIdleConnectionsForNewOnesButNoneThatExecutes() throws IOException {
        http.send(RawHttpConnection.formatRequest("POST", EVENTS + "?timeout_ms=3000", "{'id':'a','fields':{}}"));
        List<RawHttpConnection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < 3 * MAX_CONNECTION_COUNT; index++) {
                connections.add(new RawHttpConnection(gateway.getAddress().getPort()));
                connections.getLast().get("/healthz").requireOk();
            }
            assertThat(connections.getFirst().isClosedByServer()).isTrue();
            connections.get(connections.size() - 2).get("/healthz").requireOk();
            assertThat(http.readResponse().status()).isEqualTo(503);
        } finally {
            for (RawHttpConnection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void refusesAWriteWhoseTimeoutHasPassedSinceItReachedTheSocket() throws IOException {
        http.send(RawHttpConnection.formatRequest("GET", "/v1/status?timeout_ms=1500", "")
                + RawHttpConnection.formatRequest("POST", EVENTS + "?timeout_ms=1000", "{'id':'a','fields':{}}"));
        http.readResponse();
        http.readResponse().requireProblem(429, "overloaded", "was not logged");
    }

    @Test
    void answersAcceptedRequestsBeforeItStops() throws IOException {
        try (var idle = new RawHttpConnection(gateway.getAddress().getPort())) {
            idle.get("/healthz").requireOk();
            http.get("/healthz").requireOk();
            http.send(RawHttpConnection.formatRequest("POST", EVENTS + "?timeout_ms=800", "{'id':'a','fields':{}}"));
            gateway.drainRequests(Duration.ZERO);
            gateway.close();
            RawHttpConnection.Response response = http.readResponse();
            assertThat(response.body()).contains("no_quorum").doesNotContain("closed");
            assertThat(response.headers()).containsEntry("connection", "close");
            assertThat(idle.isClosedByServer()).isTrue();
        }
    }

    @Test
    void isHealthyButNotReadyBeforeItsNodeAnswers() throws IOException {
        http.get("/healthz").requireOk();
        http.get("/readyz").requireProblem(503, "no_quorum", "/v1/status");
        JsonNode problem = http.post(EVENTS + "?timeout_ms=2000", "{'id':'a','fields':{}}")
                .requireProblem(503, "no_quorum", "timeout");
        assertThat(problem.get("retryable").asBoolean()).isTrue();
        assertThat(problem.get("outcome_unknown").asBoolean()).isFalse();
    }

    @Test
    void namesTheMemberThatBreaksStrictJson() throws IOException {
        Map<String, String> detailsByBody = Map.ofEntries(
                Map.entry("", "'event' must be an object"),
                Map.entry("[]", "'event' must be an object"),
                Map.entry("{'id':'a',", "not valid JSON at line 1"),
                Map.entry("{'id':'a','fields':{}} {}", "after its JSON value"),
                Map.entry("{'fields':{}}", "'id' is required"),
                Map.entry("{'id':'a'}", "'fields' is required"),
                Map.entry("{'id':1,'fields':{}}", "'id' must be a string"),
                Map.entry("{'id':'a','id':'a','fields':{}}", "'id' twice"),
                Map.entry("{'id':'a','fields':{'amount':1,'amount':1}}", "'amount' twice"),
                Map.entry("{'id':'a','extra':1,'fields':{}}", "unknown member 'extra'"),
                Map.entry("{'id':'a','time':'1','fields':{}}", "'time' must be an integer"),
                Map.entry("{'id':'a','fields':{'amount':1.0}}", "'amount' must be an integer"),
                Map.entry("{'id':'a','fields':{'amount':1e2}}", "'amount' must be an integer"),
                Map.entry("{'id':'a','fields':{'amount':9223372036854775808}}", "'amount' is outside"),
                Map.entry("{'id':'a','fields':{'amount':null}}", "'amount' must be"),
                Map.entry("{'id':'a','fields':{'amount':[1]}}", "'amount' must be"));
        for (Map.Entry<String, String> entry : detailsByBody.entrySet()) {
            http.post(EVENTS, entry.getKey()).requireProblem(400, "invalid_input", entry.getValue());
        }
        http.post(EVENTS + "/batch", "{'events':[{'id':1,'fields':{")
                .requireProblem(400, "invalid_input", "not valid JSON");
        http.post(EVENTS + "/batch", "{}").requireProblem(400, "invalid_input", "'events' is required");
        http.post(EVENTS + "/batch", "{'events':[" + "0,".repeat(10_000) + "0]}")
                .requireProblem(413, "too_large", "10000");
    }

    @Test
    void namesTheInvalidPartOfTheTarget() throws IOException {
        String key = "/v1/streams/s/keys/card/";
        http.get(key + "c?max_stalenes_ms=1").requireProblem(400, "invalid_input", "'max_stalenes_ms'");
        http.get(key + "c?max_staleness_ms=-1").requireProblem(400, "invalid_input", "'max_staleness_ms'");
        http.get(key + "c?timeout_ms=1.5").requireProblem(400, "invalid_input", "1 to 600000");
        http.get(key + "c?timeout_ms=1&timeout_ms=2").requireProblem(400, "invalid_input", "repeated");
        http.get(key + "c?sources=1").requireProblem(400, "invalid_input", "'sources'");
        http.get(key + "c?min_position=").requireProblem(400, "invalid_token", "'min_position'");
        http.get(key + "c?min_position=%z").requireProblem(400, "invalid_input", "percent-encoding");
        http.get(key + "%ff").requireProblem(400, "invalid_input", "UTF-8");
        http.get(key + "%2").requireProblem(400, "invalid_input", "percent-encoding");
        http.post("/v1/streams/s/decisions/d", "{'key':'c'}").requireProblem(400, "invalid_input", "Idempotency-Key");
        http.get("/v2").requireProblem(404, "not_found", "route");
        RawHttpConnection.Response response = http.get(EVENTS);
        response.requireProblem(405, "method_not_allowed", "GET");
        assertThat(response.headers()).containsEntry("allow", "POST");
    }

    @Test
    void answersPipelinedRequestsInOrderAlsoAfterHalfClose() throws IOException {
        String slow = RawHttpConnection.formatRequest("GET", "/v1/status?timeout_ms=50", "");
        http.send(slow + RawHttpConnection.formatRequest("GET", "/healthz", "").repeat(300) + slow);
        http.shutdownOutput();
        assertThat(http.readResponse().status()).isEqualTo(503);
        for (int index = 0; index < 300; index++) {
            http.readResponse().requireOk();
        }
        assertThat(http.readResponse().status()).isEqualTo(503);
        assertThat(http.isClosedByServer()).isTrue();
    }

    /** The first write waits decoded, and the second in the socket. */
    @Test
    void refusesPipelinedWritesAfterTheirTimeoutAlthoughInputContinues() throws IOException, InterruptedException {
        http.send(
                RawHttpConnection.formatRequest("GET", "/v1/streams/s/keys/card/c?timeout_ms=1500", "") + SHORT_WRITE);
        for (int index = 0; index < 20; index++) {
            Thread.sleep(100);
            http.send(index == 0 ? SHORT_WRITE : RawHttpConnection.formatRequest("GET", "/healthz", ""));
        }

        http.readResponse();
        http.readResponse().requireProblem(429, "overloaded", "paused or busy");
        http.readResponse().requireProblem(429, "overloaded", "paused or busy");

        for (int index = 1; index < 20; index++) {
            http.readResponse().requireOk();
        }
    }

    @Test
    void refusesAWriteWhoseFirstPartWaitedForABlockedThread() throws IOException, InterruptedException {
        sendToBlockedThread(SHORT_WRITE.substring(0, SHORT_WRITE.length() - 1), 800);
        http.send("}");

        http.readResponse().requireProblem(429, "overloaded", "paused or busy");
    }

    /** The reads exceed the receive buffer, so the write stays in the send buffer until the stall has ended. */
    @Test
    void refusesAWriteThatWaitedInItsSenderForABlockedThread() throws IOException, InterruptedException {
        int readCount = 8;
        sendToBlockedThread(LARGE_READ.repeat(readCount) + LONG_WRITE, 2200);
        readResponses(http, readCount);

        assertThat(http.readResponse().status())
                .as("the status of a write that waited in its sender")
                .isEqualTo(429);
        waitUntilWriteIsAdmitted();
    }

    @Test
    void chargesNoEarlierStallToAWriteIfTheReceiveQueueHadSpace() throws IOException, InterruptedException {
        sendToBlockedThread(RawHttpConnection.formatRequest("GET", "/healthz", ""), 2200);
        http.readResponse().requireOk();
        http.send(LONG_WRITE);

        assertThat(http.readResponse().status()).isEqualTo(503);
    }

    private static void readResponses(RawHttpConnection connection, int responseCount) throws IOException {
        for (int index = 0; index < responseCount; index++) {
            connection.readResponse();
        }
    }

    /** The retries are too small to end the charge of a stall by their size. */
    private void waitUntilWriteIsAdmitted() throws IOException, InterruptedException {
        int status = 429;
        for (int attempt = 0; attempt < 600 && status == 429; attempt++) {
            Thread.sleep(50);
            http.send(SHORT_WRITE);
            status = http.readResponse().status();
        }
        assertThat(status).isEqualTo(503);
    }

    /** The listener has the first thread, and each connection the next one, so only the listener's thread is blocked. */
    @Test
    void refusesAWriteWhoseConnectionWaitedForABlockedListener() throws IOException, InterruptedException {
        RawHttpConnection firstConnection = http;
        try (firstConnection) {
            blockThread(11, 800, () -> {
                http = new RawHttpConnection(gateway.getAddress().getPort());
                http.send(SHORT_WRITE.substring(0, SHORT_WRITE.length() - 1));
            });
        }
        http.send("}");

        http.readResponse().requireProblem(429, "overloaded", "paused or busy");
    }

    private interface SocketAction {
        void runAction() throws IOException;
    }

    private void sendToBlockedThread(String input, long blockedMillis) throws IOException, InterruptedException {
        // Connections are assigned to 1 to 4 threads in turn, so the twelfth after this one shares its thread.
        blockThread(12, blockedMillis, () -> http.send(input));
    }

    /** Runs {@code action} while it blocks the thread of the connection that is {@code distance} after {@link #http}. */
    private void blockThread(int distance, long blockedMillis, SocketAction action)
            throws IOException, InterruptedException {
        http.get("/healthz").requireOk();
        for (int index = 1; index < distance; index++) {
            try (var other = new RawHttpConnection(gateway.getAddress().getPort())) {
                other.get("/healthz").requireOk();
            }
        }
        try (var probe = new RawHttpConnection(gateway.getAddress().getPort())) {
            readinessLock.lock();
            try {
                probe.send(RawHttpConnection.formatRequest("GET", "/readyz", ""));
                InProcessCluster.waitUntil("the thread is blocked", readinessLock::hasQueuedThreads);
                action.runAction();
                Thread.sleep(blockedMillis);
            } finally {
                readinessLock.unlock();
            }
            probe.readResponse();
            // Each answer follows a tick of the thread's PollClock, which then no longer shows the stall.
            for (int index = 0; index < 4; index++) {
                Thread.sleep(80);
                probe.get("/healthz").requireOk();
            }
        }
    }

    @Test
    void chargesNoUploadTimeToAWrite() throws IOException, InterruptedException {
        http.send(LONG_WRITE.substring(0, LONG_WRITE.length() - 1));
        Thread.sleep(2200);
        http.send("}");

        assertThat(http.readResponse().status()).isEqualTo(503);
    }

    @Test
    void chargesAWriteOnlyItsOwnWaitInAPipelineThatIsNeverEmpty() throws Exception {
        String read =
                RawHttpConnection.formatRequest("GET", "/v1/streams/s/keys/card/c?timeout_ms=30", " ".repeat(50_000));
        int readCount = 100;
        var permits = new Semaphore(6);
        var sender = new FutureTask<Void>(() -> {
            for (int index = 0; index <= readCount; index++) {
                permits.acquire();
                http.send(index < readCount ? read : LONG_WRITE);
            }
            return null;
        });
        Thread.ofVirtual().start(sender);
        for (int index = 0; index < readCount; index++) {
            assertThat(http.readResponse().status()).isEqualTo(503);
            permits.release();
        }
        sender.get();

        assertThat(http.readResponse().status()).isEqualTo(503);
    }

    @Test
    void sendsContinueAndReadsChunkedBody() throws IOException {
        http.send("POST " + EVENTS + " HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(http.readResponse().status()).isEqualTo(100);
        http.send("3\r\n{\"x\r\n4\r\n\":1}\r\n0\r\n\r\n");
        http.readResponse().requireProblem(400, "invalid_input", "unknown member 'x'");
    }

    @Test
    void refusesOversizedBodyInsteadOfContinue() throws IOException {
        http.send("POST " + EVENTS + " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 16777217\r\n\r\n");
        http.readResponse().requireProblem(413, "too_large", "16777216");
    }

    @Test
    void discardsRefusedBodiesAndReleasesTheirBudget() throws IOException {
        http.post(EVENTS, " ".repeat(HttpConnection.MAX_BODY_BYTES + 1)).requireProblem(413, "too_large", "16777216");
        http.post(EVENTS, " ".repeat(200_000)).requireProblem(429, "overloaded", "100000");
        for (int index = 0; index < 3; index++) {
            http.post(EVENTS, " ".repeat(110_000)).requireProblem(400, "invalid_input", "must be an object");
        }
    }

    @Test
    void closesSlowSenderOfLargeBodyAndReleasesItsBudget() throws IOException {
        BufferBudget budget = new BufferBudget(BUDGET_BYTES, Duration.ofMillis(50));
        try (HttpGateway strictGateway = HttpGateway.start(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        "127.0.0.1:" + silentNode.getLocalPort(),
                        "a",
                        null,
                        security,
                        CALLER_CLOCKS,
                        new MetricsRegistry(),
                        () -> true,
                        new HttpGateway.Limits(budget, MAX_CONNECTION_COUNT));
                RawHttpConnection slow =
                        new RawHttpConnection(strictGateway.getAddress().getPort())) {
            slow.send("POST " + EVENTS + " HTTP/1.1\r\nContent-Length: 90000\r\n\r\n" + " ".repeat(17_000));
            assertThat(slow.isClosedByServer()).isTrue();
            InProcessCluster.waitUntil("the budget is released", () -> budget.addBytes(0) == 0);
        }
    }

    @Test
    void replacesAResponseOutsideABatchWhileOthersHoldTheBudget() throws IOException {
        gatewayBudget.addBytes(gatewayBudget.getResponseLimitBytes());
        http.get("/openapi.json").requireProblem(429, "overloaded", "100000");

        gatewayBudget.addBytes(-gatewayBudget.getResponseLimitBytes());
        http.get("/openapi.json").requireOk();
    }

    @Test
    void replacesResponseThatExceedsTheBudget() throws IOException {
        http.post(EVENTS + "/batch", "{'events':[" + "0,".repeat(9_999) + "0]}")
                .requireProblem(504, "outcome_unknown", "100000");
    }

    /** The error names the unknown parameter, and so exceeds the budget on any route. */
    @ParameterizedTest
    @EnumSource(
            value = Route.class,
            names = {"APPEND", "APPEND_BATCH", "DECIDE", "ERASE", "READ_KEYS", "LIST_EVENTS"})
    void reportsAnUnknownOutcomeOnlyForTheDroppedResponseOfAWrite(Route route) throws IOException {
        boolean isRead = route == Route.READ_KEYS || route == Route.LIST_EVENTS;
        gatewayBudget.addBytes(2 * BUDGET_BYTES);

        http.postOnce(route.getPathPattern().replace('*', 's') + "?" + "p".repeat(20_000), "{}")
                .requireProblem(isRead ? 429 : 504, isRead ? "overloaded" : "outcome_unknown", "100000");
    }

    @Test
    void omitsBodyForHeadAndHonoursConnectionClose() throws IOException {
        http.send("HEAD /healthz HTTP/1.1\r\n\r\nGET /healthz HTTP/1.0\r\n\r\n");
        assertThat(http.readHead().status()).isEqualTo(200);
        assertThat(http.readResponse().headers()).containsEntry("connection", "close");
        assertThat(http.isClosedByServer()).isTrue();
    }

    @Test
    void closesAfterMalformedRequest() throws IOException {
        http.send("POST /healthz HTTP/1.1\r\nContent-Length: many\r\n\r\n");
        http.readResponse().requireProblem(400, "invalid_input", "HTTP/1.1");
        assertThat(http.isClosedByServer()).isTrue();
    }

    @Test
    void namesTheAddressThatIsInUse() {
        assertThatThrownBy(() -> HttpGateway.start(
                        gateway.getAddress(),
                        "127.0.0.1:" + silentNode.getLocalPort(),
                        "a",
                        null,
                        security,
                        CALLER_CLOCKS,
                        new MetricsRegistry(),
                        () -> true))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("http_address");
    }
}
