package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The largest bodies against a node process whose heap is too small for one of them in decoded form. */
@Tag("extended")
class HttpMemoryTest {
    private static final String BATCH = "/v1/streams/transactions/events/batch";
    private static final int SENDER_COUNT = 12;

    /** Runs a node until its standard input is closed. */
    static final class NodeMain {
        private NodeMain() {}

        public static void main(String[] arguments) throws IOException {
            try (Node _ = Node.start(Path.of(arguments[0]))) {
                System.in.readAllBytes();
            }
        }
    }

    @Test
    void survivesConcurrentBodiesOfTinyMembers(@TempDir Path directory) throws Exception {
        String fields = IntStream.range(0, 2000).mapToObj("'%x':'a'"::formatted).collect(Collectors.joining(","));
        String event = "{'id':'a','fields':{%s}}".formatted(fields);
        int eventCount = HttpConnection.MAX_BODY_BYTES / (event.length() + 1) - 1;
        String request = RawHttpConnection.formatRequest(
                "POST", BATCH, "{'events':[%s]}".formatted(String.join(",", Collections.nCopies(eventCount, event))));
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            Path logFile = directory.resolve("node.log");
            cluster.foundNode(1);
            Process node = startNode(cluster.getConfigFile(1), logFile, 192);
            try (ExecutorService senders = Executors.newFixedThreadPool(SENDER_COUNT)) {
                InProcessCluster.waitUntil("the node accepts a batch", () -> isClusterKnown(cluster));
                Callable<Integer> send = () -> sendRequest(cluster, request).status();
                for (Future<Integer> status : senders.invokeAll(Collections.nCopies(SENDER_COUNT, send))) {
                    assertThat(status.get()).isIn(200, 429);
                }
                for (Future<Integer> status : senders.invokeAll(List.of(send, send))) {
                    assertThat(status.get()).isIn(200, 429);
                }
                assertThat(send.call()).as(Files.readString(logFile)).isEqualTo(200);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    static Process startNode(Path configFile, Path logFile, int heapMebibytes) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx%sm".formatted(heapMebibytes),
                        "-XX:MaxDirectMemorySize=256m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    static boolean isClusterKnown(InProcessCluster cluster) {
        try {
            return sendRequest(
                            cluster,
                            RawHttpConnection.formatRequest("GET", "/v1/streams/none/outcomes?timeout_ms=100", ""))
                    .body()
                    .contains("unknown stream");
        } catch (IOException nodeIsNotListening) {
            return false;
        }
    }

    private static RawHttpConnection.Response sendRequest(InProcessCluster cluster, String request) throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            http.send(request);
            return http.readResponse();
        }
    }
}
