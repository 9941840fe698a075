package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.OutcomeCursor;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorSizeTest {
    private static final String FEED = "/v1/streams/transactions/outcomes?timeout_ms=60000&after=";

    @Test
    void acceptsTheCursorOfTheLargestClusterAfterDataLosses(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            String firstCursor = readNextCursor(cluster, "");
            for (int timelineCount : List.of(2, 100)) {
                String cursor = addTimelines(firstCursor, timelineCount);

                assertThat(cursor.length()).isGreaterThan(32 * 1024);
                assertThat(readNextCursor(cluster, cursor)).isEqualTo(cursor);
            }
        }
    }

    @Test
    @Tag("extended")
    void growsByLessThanOneIdPerPartitionAfterADataLoss(@TempDir Path directory) throws IOException {
        int partitionCount = 48;
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            for (int nodeId : InProcessCluster.NODE_IDS) {
                Path file = cluster.getConfigFile(nodeId);
                Files.writeString(
                        file,
                        Files.readString(file).replace("partition_count: 6", "partition_count: " + partitionCount));
            }
            cluster.startAllNodes();
            int firstLength = readNextCursor(cluster, "").length();
            cluster.stopAllNodes();
            for (int nodeId : InProcessCluster.NODE_IDS) {
                cluster.deleteData(nodeId, "wal");
                cluster.deleteData(nodeId, "state");
                cluster.startNode(nodeId);
            }
            try (VelocityClient client = cluster.connectClient()) {
                cluster.acceptDataLoss(client);
                // A write to every partition follows the start of its timeline.
                client.markHistory();
            }

            assertThat(readNextCursor(cluster, "").length() - firstLength)
                    .isBetween(1, partitionCount * 2 * Long.BYTES);
        }
    }

    private static String addTimelines(String cursor, int timelineCount) {
        List<Timeline> timelines = IntStream.range(0, timelineCount)
                .mapToObj(index -> new Timeline(new UUID(1, index), index * 500_000L))
                .toList();
        Map<Integer, Long> counts = new HashMap<>();
        Map<Integer, FeedHistory> historyByPartition = new HashMap<>();
        for (int partition = 0; partition < Limits.MAX_PARTITION_COUNT; partition++) {
            counts.put(partition, timelineCount * 500_000L);
            historyByPartition.put(partition, new FeedHistory(timelines, List.of()));
        }
        return OutcomeCursor.parse(cursor, "transactions", new UUID(0, 0))
                .advance(counts, historyByPartition)
                .toString();
    }

    private static String readNextCursor(InProcessCluster cluster, String cursor) throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            return http.get(FEED + cursor).requireOk().get("cursor").asString();
        }
    }
}
