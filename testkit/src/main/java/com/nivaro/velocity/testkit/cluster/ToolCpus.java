package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.os.CpuSet;

/**
 * How the CPUs beside a cluster's nodes are divided. A thread that must be punctual gets a CPU of its own while enough
 * remain for the clients.
 *
 * @param senders {@link CpuSet#UNPINNED} if the senders share the clients' CPUs
 */
public record ToolCpus(CpuSet delayLine, CpuSet senders, CpuSet clients) {
    private static final int MIN_CLIENT_CPU_COUNT = 4;

    /** Thousands of connections need two delay line threads per zone, and seven CPUs for their clients. */
    private static final int MIN_CPU_COUNT_FOR_TWO_QUEUES = 16;

    public static ToolCpus divideCpus(CpuSet cpus) {
        int zoneCount = ClusterLayout.ZONE_COUNT;
        int dedicatedCount = Math.clamp((cpus.getCount() - MIN_CLIENT_CPU_COUNT) / zoneCount, 0, 2) * zoneCount;
        int delayLineCount = Math.min(zoneCount, dedicatedCount);
        if (cpus.getCount() >= MIN_CPU_COUNT_FOR_TWO_QUEUES) {
            dedicatedCount += zoneCount;
            delayLineCount += zoneCount;
        }
        return new ToolCpus(
                dedicatedCount == 0 ? cpus : cpus.getSubset(0, delayLineCount),
                cpus.getSubset(delayLineCount, dedicatedCount),
                cpus.getSubset(dedicatedCount, cpus.getCount()));
    }
}
