package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.os.CpuSet;

/**
 * How the CPUs beside a cluster's nodes are divided. A latency-sensitive thread gets a CPU of its own while enough
 * remain for the clients.
 *
 * @param senders {@link CpuSet#UNPINNED} if the senders share the clients' CPUs
 */
public record ToolCpus(CpuSet delayLine, CpuSet senders, CpuSet clients) {
    private static final int MIN_DIVIDED_CPU_COUNT = 7;
    private static final int MIN_CPU_COUNT_WITH_SENDERS = 10;

    /** With fewer, the six client threads decide the tail from 750,000/s on ({@code journal/load-generator.md}). */
    private static final int MIN_CLIENT_CPU_COUNT = 5;

    public static ToolCpus divideCpus(CpuSet cpus) {
        if (cpus.getCount() < MIN_DIVIDED_CPU_COUNT) {
            return new ToolCpus(cpus, CpuSet.UNPINNED, cpus);
        }
        int senderCount = cpus.getCount() < MIN_CPU_COUNT_WITH_SENDERS ? 0 : ClusterLayout.ZONE_COUNT;
        int delayLineCount = Math.min(ClusterLayout.ZONE_COUNT, cpus.getCount() - senderCount - MIN_CLIENT_CPU_COUNT);
        return new ToolCpus(
                cpus.getSubset(0, delayLineCount),
                cpus.getSubset(delayLineCount, delayLineCount + senderCount),
                cpus.getSubset(delayLineCount + senderCount, cpus.getCount()));
    }
}
