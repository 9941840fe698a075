package com.nivaro.velocity.testkit.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostProbeTest {
    @Test
    void summarizesTheSyncsBetweenTwoMarksAndDeletesItsFile(@TempDir Path directory) {
        try (HostProbe probe = new HostProbe(directory.resolve("probe"))) {
            HostProbe.Mark start = probe.createMark();
            Polling.waitUntil(Duration.ofSeconds(30), () -> probe.createMark().syncCount() >= start.syncCount() + 3);
            HostProbe.Interval interval = probe.summarizeInterval(start, probe.createMark());

            assertThat(interval.syncMaxMs()).isPositive().isEqualTo(interval.syncP999Ms());
            assertThat(probe.summarizeInterval(new HostProbe.Mark(0, 10, 1000), new HostProbe.Mark(0, 15, 1200)))
                    .isEqualTo(new HostProbe.Interval(2.5, Double.NaN, Double.NaN, Double.NaN));
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void groupsTheCpuTimeOfThreadsByName() {
        ThreadUsage start = ThreadUsage.measureProcess(ProcessHandle.current().pid());
        ThreadUsage end = ThreadUsage.measureProcess(ProcessHandle.current().pid());

        assertThat(end.getCpuNanosSince(start)).containsKeys("collector", "compiler");
        assertThat(end.getCpuNanosSince(new ThreadUsage(Map.of())).get("compiler"))
                .isPositive();
        assertThat(ThreadUsage.findGroup("shard-12")).isEqualTo("shard");
    }
}
