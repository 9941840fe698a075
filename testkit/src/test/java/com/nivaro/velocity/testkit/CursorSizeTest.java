package com.nivaro.velocity.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.internal.codec.OutcomeCursor;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CursorSizeTest {
    private static final int MAX_REQUEST_LINE_BYTES = 32 * 1024;

    @Test
    @ExpectedToFail(message = "characters of the cursor")
    void fitsTheCursorOfTheLargestClusterIntoARequestLineAfterDataLoss() {
        UUID clusterId = new UUID(1, 2);
        List<Timeline> timelines = List.of(new Timeline(clusterId, 0), new Timeline(new UUID(3, 4), 500_000));
        Map<Integer, Long> counts = new HashMap<>();
        Map<Integer, List<Timeline>> timelinesByPartition = new HashMap<>();
        for (int partition = 0; partition < Limits.MAX_PARTITION_COUNT; partition++) {
            counts.put(partition, 1_000_000L);
            timelinesByPartition.put(partition, timelines);
        }

        OutcomeCursor cursor = OutcomeCursor.parse(null, "charges", clusterId).advance(counts, timelinesByPartition);

        assertThat(cursor.toString().length()).as("characters of the cursor").isLessThan(MAX_REQUEST_LINE_BYTES);
    }
}
