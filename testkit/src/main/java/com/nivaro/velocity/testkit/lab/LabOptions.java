package com.nivaro.velocity.testkit.lab;

import com.nivaro.velocity.testkit.os.CpuSet;
import java.time.Duration;

/**
 * How a lab is started.
 *
 * @param roundTrip between any two zones
 * @param idleTimeout the lab stops when no node has run in it for this long
 * @param lifetime the lab stops after this long, together with its nodes
 * @param cpus for the delay lines
 */
public record LabOptions(Duration roundTrip, Duration idleTimeout, Duration lifetime, CpuSet cpus) {
    public static LabOptions createDefaults(Duration roundTrip, CpuSet cpus) {
        return new LabOptions(roundTrip, Duration.ofMinutes(2), Duration.ofHours(12), cpus);
    }
}
