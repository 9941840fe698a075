package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a load balancer sees of node processes. */
@Tag("extended")
final class LoadBalancerTest {
    private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int CALLER_COUNT = 8;

    @TempDir
    Path directory;

    @AutoClose
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory.resolve("cluster")).deleteCluster();
    }

    @Test
    void failsNoRequestThroughHaproxyDuringARollingRestart() throws Exception {
        assumeTrue(Files.isExecutable(HAPROXY), "haproxy is not installed");
        LocalCluster cluster = startCluster(3);
        int port = findFreePort();
        Process haproxy = startHaproxy(cluster, port);
        String url = "http://127.0.0.1:" + port;
        Map<String, Integer> countsByResult = new ConcurrentHashMap<>();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        try (ExecutorService callers = Executors.newFixedThreadPool(CALLER_COUNT)) {
            try {
                assertThat(Polling.waitUntil(TIMEOUT, () -> isReady(url))).isTrue();
                for (int index = 0; index < CALLER_COUNT; index++) {
                    callers.execute(() -> {
                        while (isRunning.get()) {
                            countsByResult.merge(appendEvent(url), 1, Integer::sum);
                        }
                    });
                }
                for (LocalNode node : cluster.getNodes()) {
                    // HAProxy uses a server again after two probes that are 2 s apart.
                    Thread.sleep(5_000);
                    cluster.stopNode(node.id());
                    cluster.startNode(node.id());
                    cluster.waitUntilServing();
                }
            } finally {
                isRunning.set(false);
            }
        } finally {
            haproxy.destroyForcibly().waitFor();
        }
        assertThat(countsByResult).containsOnlyKeys("200");
        assertThat(runCommand("get --json transactions merchant m1", cluster.getDirectory())
                        .getJson()
                        .at("/aggregates/count_5m")
                        .asInt())
                .isEqualTo(countsByResult.get("200"));
    }

    @Test
    void staysReadyWhileAnotherReplicaSetIsDownButNotWithoutAnyMajority() throws Exception {
        LocalCluster cluster = startCluster(6);
        cluster.killNode(4);
        cluster.killNode(5);
        Thread.sleep(3_000);
        for (int nodeId : List.of(1, 2, 3)) {
            assertThat(isReady(cluster.getNode(nodeId).httpUrl())).isTrue();
        }
        assertThat(Polling.waitUntil(TIMEOUT, () -> !isReady(cluster.getNode(6).httpUrl())))
                .isTrue();
    }

    private LocalCluster startCluster(int nodeCount) {
        runCommand("cluster start --shards 1 --nodes " + nodeCount, directory.resolve("cluster"))
                .getOutput();
        return new LocalCluster(directory.resolve("cluster"));
    }

    private Process startHaproxy(LocalCluster cluster, int port) throws IOException {
        String servers = cluster.getNodes().stream()
                .map(node -> "  server node%s %s check\n"
                        .formatted(node.id(), URI.create(node.httpUrl()).getAuthority()))
                .collect(Collectors.joining());
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), """
                global
                  nbthread 1
                  maxconn 100
                listen velocity
                  bind 127.0.0.1:%s
                  mode http
                  timeout connect 5s
                  timeout client 50s
                  timeout server 50s
                  option httpchk
                %s""".formatted(port, servers));
        return new ProcessBuilder(HAPROXY.toString(), "-db", "-f", configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile())
                .start();
    }

    private boolean isReady(String url) {
        return sendRequest(HttpRequest.newBuilder(URI.create(url + "/readyz"))).equals("200");
    }

    private String appendEvent(String url) {
        String body = "{\"id\": \"e1\", \"fields\": {\"card\": \"%s\", \"merchant\": \"m1\", \"amount\": 1}}"
                .formatted(UUID.randomUUID());
        return sendRequest(HttpRequest.newBuilder(URI.create(url + "/v1/streams/transactions/events?timeout_ms=30000"))
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    /** Returns {@code 200}, or a description of the failure. */
    private String sendRequest(HttpRequest.Builder request) {
        try {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200 ? "200" : response.statusCode() + " " + response.body();
        } catch (IOException | InterruptedException exception) {
            return exception.toString();
        }
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
