package com.nivaro.velocity.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.testkit.report.DueCounts;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultBenchmarkTest {
    private static ClusterStatus createStatus(long... epochs) {
        List<ClusterStatus.Partition> partitions = IntStream.range(0, epochs.length)
                .mapToObj(partition -> new ClusterStatus.Partition(partition, 1, epochs[partition], List.of()))
                .toList();
        return new ClusterStatus(
                new UUID(0, 0), 1, 1, List.of(), partitions, partitions.getFirst(), List.of(), 0, List.of());
    }

    private static FaultBenchmarkReport.Fault createFault(String name, double gapMs, long lateCount) {
        return new FaultBenchmarkReport.Fault(
                name, 1, "", 0, 2, gapMs, new DueCounts(1000, lateCount, 7, 1), lateCount / 1000.0, 4, 1);
    }

    @Test
    void spreadsDurationsGeometricallyOverTheRangeUnlessOneIsGiven() {
        assertThat(BenchmarkFault.parseFault("pause").listDurations(3, new SplittableRandom(1)))
                .extracting(Duration::toMillis)
                .containsExactlyInAnyOrder(30L, 547L, 10_000L);
        assertThat(BenchmarkFault.parseFault("pause=50ms").listDurations(2, new SplittableRandom(1)))
                .containsExactly(Duration.ofMillis(50), Duration.ofMillis(50));
    }

    @Test
    void refusesAnUnknownKindAndAZeroDuration() {
        assertThatThrownBy(() -> BenchmarkFault.parseFault("paws")).hasMessageContaining("'paws' is not one of");
        assertThatThrownBy(() -> BenchmarkFault.parseFault("pause=0")).hasMessageContaining("below 1ms");
    }

    @Test
    void countsElectionsBeyondThoseThatEachPartitionNeeds() {
        assertThat(FaultBenchmark.countNeedlessElections(
                        createStatus(1, 1, 5, 5), createStatus(1, 4, 5, 7), partition -> partition < 2 ? 2 : 0))
                .isEqualTo(3);
    }

    @Test
    void summarizesEachKindAndReportsMissingFaults() {
        FaultBenchmarkReport report = FaultBenchmarkReport.summarizeFaults(
                3,
                null,
                List.of(
                        createFault("kill", 90, 10),
                        createFault("pause", 40, 5),
                        createFault("kill", 20, 500),
                        createFault("kill", 30, 20)));

        assertThat(report.kinds())
                .containsExactly(
                        new FaultBenchmarkReport.Summary("kill", 3, 6, 30, 90, 20, 500, 7, 0.5, 3, 12, 3),
                        new FaultBenchmarkReport.Summary("pause", 1, 2, 40, 40, 5, 5, 7, 0.005, 1, 4, 1));
        assertThat(report.formatTable()).contains("Incomplete");
    }
}
