package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class DictionaryLoadTest {
    @Test
    void loadsTheDictionariesAfterAStartWithoutAnAppend(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                // No window covers the event, so the start does not scan its segment.
                client.append(
                        "transactions",
                        Event.withId("event")
                                .withTime(System.currentTimeMillis()
                                        - Duration.ofHours(1).toMillis())
                                .with("card", "card")
                                .with("merchant", "merchant")
                                .with("amount", 1));
                client.checkpoint();
                cluster.stopNode(1);
                cluster.startNode(1);

                waitUntil("node 1 has loaded a dictionary", () -> getDictionaryBytes(client) > 0);
            }
        }
    }

    private static long getDictionaryBytes(VelocityClient client) {
        return client.getStatus().nodes().getFirst().counters().getOrDefault("dictionary_memory_bytes", 0L);
    }
}
