package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.internal.codec.OutcomeCursor;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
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

    private static String addTimelines(String cursor, int timelineCount) {
        List<Timeline> timelines = IntStream.range(0, timelineCount)
                .mapToObj(index -> new Timeline(new UUID(1, index), index * 500_000L))
                .toList();
        Map<Integer, Long> counts = new HashMap<>();
        Map<Integer, List<Timeline>> timelinesByPartition = new HashMap<>();
        for (int partition = 0; partition < Limits.MAX_PARTITION_COUNT; partition++) {
            counts.put(partition, timelineCount * 500_000L);
            timelinesByPartition.put(partition, timelines);
        }
        return OutcomeCursor.parse(cursor, "transactions", new UUID(0, 0))
                .advance(counts, timelinesByPartition)
                .toString();
    }

    private static String readNextCursor(InProcessCluster cluster, String cursor) throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            return http.get(FEED + cursor).requireOk().get("cursor").asString();
        }
    }
}
