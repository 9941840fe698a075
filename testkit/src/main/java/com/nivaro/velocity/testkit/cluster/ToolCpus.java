package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.os.CpuSet;
import java.util.stream.Stream;

/**
 * How the CPUs beside a cluster's nodes are divided. Measurements: {@code journal/design/load-generator.md}.
 *
 * @param senders one for each sender and the I/O threads of its clients; {@link CpuSet#UNPINNED} if there are too few
 * @param otherThreads for the rest of the generator's process, such as its collector and compiler
 */
public record ToolCpus(CpuSet delayLine, CpuSet senders, CpuSet otherThreads) {
    private static final int MIN_DIVIDED_CPU_COUNT = 7;
    private static final int MIN_SHARED_CPU_COUNT = 5;
    private static final int MIN_DELAY_LINE_CPU_COUNT = 2;
    private static final int MIN_OTHER_CPU_COUNT = 2;
    private static final int MIN_SENDERS_PER_ZONE = 2;
    private static final int MAX_SENDERS_PER_ZONE = 4;

    public static ToolCpus divideCpus(CpuSet cpus) {
        if (cpus.getCount() < MIN_DIVIDED_CPU_COUNT) {
            return new ToolCpus(cpus, CpuSet.UNPINNED, cpus);
        }
        int sendersPerZone = Math.min(
                MAX_SENDERS_PER_ZONE,
                (cpus.getCount() - MIN_DELAY_LINE_CPU_COUNT - MIN_OTHER_CPU_COUNT) / ClusterLayout.ZONE_COUNT);
        int senderCount = sendersPerZone < MIN_SENDERS_PER_ZONE ? 0 : sendersPerZone * ClusterLayout.ZONE_COUNT;
        int generatorCount = senderCount == 0 ? MIN_SHARED_CPU_COUNT : senderCount + MIN_OTHER_CPU_COUNT;
        int delayLineCount = Math.min(ClusterLayout.ZONE_COUNT, cpus.getCount() - generatorCount);
        return new ToolCpus(
                cpus.getSubset(0, delayLineCount),
                cpus.getSubset(delayLineCount, delayLineCount + senderCount),
                cpus.getSubset(delayLineCount + senderCount, cpus.getCount()));
    }

    public CpuSet getGeneratorCpus() {
        return new CpuSet(Stream.concat(senders.cpus().stream(), otherThreads.cpus().stream())
                .toList());
    }
}
