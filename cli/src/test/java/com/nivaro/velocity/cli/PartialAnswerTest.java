package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.examples.FraudScorer;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Six node processes, of which nodes 4 to 6 are killed, and with them half of the partitions. */
@Tag("extended")
class PartialAnswerTest {
    @Test
    void readsAndScoresWhileOneReplicaSetIsDown(@TempDir Path directory) {
        LocalCluster cluster = new LocalCluster(directory);
        try {
            runCommand("cluster start --nodes 6 --shards 1", directory).getOutput();
            try (VelocityClient client = cluster.connectClient(Duration.ofSeconds(60))) {
                ClusterLayout layout = client.getLayout();
                List<Integer> stoppedPartitions = IntStream.range(0, layout.getPartitionCount())
                        .filter(partition -> !layout.hasReplica(partition, 1))
                        .boxed()
                        .toList();
                String card = findKey(key -> !stoppedPartitions.contains(
                        client.read("transactions", "card", key).position().partition()));
                String merchant = findKey(key -> !stoppedPartitions.contains(layout.findPartition(key)));
                String stoppedMerchant = findKey(key -> stoppedPartitions.contains(layout.findPartition(key)));
                List.of(4, 5, 6).forEach(cluster::killNode);

                FraudScorer scorer = new FraudScorer(client, Duration.ofSeconds(3));
                assertThat(scorer.scoreAuthorization("a1", card, merchant, 150_000))
                        .isEmpty();
                assertThat(scorer.scoreAuthorization("a2", card, stoppedMerchant, 150_000))
                        .containsExactly("card_spend");

                waitForMissingSources(stoppedPartitions, () -> {
                    ReadResult result = client.read(
                            "transactions", "merchant", merchant, ReadOptions.DEFAULTS.withPartialAllowed());
                    assertThat(result.stale()).isTrue();
                    if (result.missingSources().equals(stoppedPartitions)) {
                        assertThat(result.aggregates().getLong("count_5m")).isOne();
                    }
                    return result.missingSources();
                });
                String command = "get transactions merchant " + merchant + " --allow-partial --json";
                waitForMissingSources(
                        stoppedPartitions,
                        () -> getMissingSources(runCommand(command, directory).getJson()));
                String url = cluster.getNode(1).httpUrl() + "/v1/streams/transactions/keys/merchant/" + merchant
                        + "?allow_partial=true&timeout_ms=60000";
                waitForMissingSources(stoppedPartitions, () -> getMissingSources(readOverHttp(url)));
            }
        } finally {
            cluster.deleteCluster();
        }
    }

    /** A running source that stalls for 500 ms is missing too. */
    private static void waitForMissingSources(List<Integer> stoppedPartitions, Supplier<List<Integer>> read) {
        assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> {
                    List<Integer> missingSources = read.get();
                    assertThat(missingSources).containsAll(stoppedPartitions);
                    return missingSources.equals(stoppedPartitions);
                }))
                .as("only the stopped partitions are missing")
                .isTrue();
    }

    private static List<Integer> getMissingSources(JsonNode answer) {
        assertThat(answer.get("stale").asBoolean()).isTrue();
        return answer.get("missing_sources").valueStream().map(JsonNode::asInt).toList();
    }

    private static String findKey(Predicate<String> condition) {
        return IntStream.range(0, 100)
                .mapToObj(index -> "key-" + index)
                .filter(condition)
                .findFirst()
                .orElseThrow();
    }

    private static JsonNode readOverHttp(String url) {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return JsonMapper.shared()
                    .readTree(http.sendAsync(
                                    HttpRequest.newBuilder(URI.create(url)).build(),
                                    HttpResponse.BodyHandlers.ofString())
                            .join()
                            .body());
        }
    }
}
