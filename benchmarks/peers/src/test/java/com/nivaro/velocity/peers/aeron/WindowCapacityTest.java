package com.nivaro.velocity.peers.aeron;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowCapacityTest {
    private static Workload createWorkload(Map<String, String> overrides) {
        Map<String, String> values =
                new HashMap<>(Map.of("rate", "1000000", "ramp_up", "1s", "warmup", "2s", "duration", "7s"));
        values.putAll(overrides);
        return Workload.load(null, values);
    }

    @Test
    void dividesTheChargesOfAllStepsAndSurgesAmongShards() {
        List<Workload> workloads = List.of(createWorkload(Map.of()), createWorkload(Map.of("surge_duration", "4s")));

        WindowCapacity capacity = WindowCapacity.computeCapacity(workloads, 2);

        assertThat(capacity.maxChargeCount()).isBetween(12_000_000L, 13_000_000L);
        assertThat(WindowCapacity.parseArgument(capacity.formatArgument())).isEqualTo(capacity);
    }

    @Test
    void holdsOneWindowOfALongRunAndItsNewCards() {
        Workload workload = createWorkload(Map.of("duration", "30m", "new_card_share", "0.1"));

        WindowCapacity capacity = WindowCapacity.computeCapacity(List.of(workload), 1);

        assertThat(capacity.maxChargeCount()).isBetween(300_000_000L, 320_000_000L);
        assertThat(capacity.maxCardCount()).isBetween(70_000_000L, 75_000_000L);
    }
}
