package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clocks change while all nodes are down, so no monotonic clock shows the step. The retention is 20 minutes. */
@Tag("extended")
class ExpiryUnderWrongClocksTest {
    private static final String STREAM = "transactions";

    private InProcessCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Path schema = directory.resolve("schema.yaml");
        Files.writeString(
                schema, Files.readString(schema).replace("primary_key: card", "retention: 20m\n    primary_key: card"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void expiresNothingAfterAShortJumpAPartialCorrectionOrASecondJump() throws IOException {
        cluster.startAllNodes();
        appendEvent("first");
        for (Duration offset :
                List.of(Duration.ofMinutes(40), Duration.ofMinutes(30), Duration.ofDays(3), Duration.ZERO)) {
            restartWithClockOffset(offset);
            appendEvent("at-" + offset);
            assertThat(isStored("first")).as("offset=%s", offset).isTrue();
        }
    }

    @Test
    void acceptsEventsAfterTheClocksOfANewClusterAreCorrected() throws IOException {
        restartWithClockOffset(Duration.ofDays(2));
        appendEvent("future", System.currentTimeMillis() + Duration.ofDays(2).toMillis());
        restartWithClockOffset(Duration.ZERO);

        appendEvent("current");
        assertThat(isStored("current")).isTrue();
    }

    private void appendEvent(String id) {
        appendEvent(id, System.currentTimeMillis());
    }

    private void appendEvent(String id, long time) {
        try (VelocityClient client = cluster.connectClient()) {
            client.append(
                    STREAM,
                    Event.withId(id)
                            .withTime(time)
                            .with("card", "c1")
                            .with("merchant", "m1")
                            .with("amount", 1));
            client.checkpoint();
        }
    }

    private boolean isStored(String id) {
        try (VelocityClient client = cluster.connectClient()) {
            return client.readEvent(STREAM, "c1", id, ReadOptions.DEFAULTS).event() != null;
        }
    }

    private void restartWithClockOffset(Duration offset) throws IOException {
        cluster.stopAllNodes();
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setClockOffset(nodeId, offset));
        cluster.startAllNodes();
    }
}
