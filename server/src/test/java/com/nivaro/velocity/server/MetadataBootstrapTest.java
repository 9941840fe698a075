package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MetadataBootstrapTest {
    @Test
    void refusesToStartInAnotherZone(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            Path configFile = cluster.getConfigFile(1);
            cluster.foundNode(1);
            Files.writeString(configFile, Files.readString(configFile).replace("zone: a", "zone: d"));
            assertThatThrownBy(() -> Node.start(configFile).close())
                    .isInstanceOf(ConfigException.class)
                    .hasMessage("node 1 is in zone a, but the configuration has zone=d");
        }
    }
}
