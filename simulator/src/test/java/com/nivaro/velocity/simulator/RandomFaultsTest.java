package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.InvariantViolation;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RandomFaultsTest {
    private static final int SEED_COUNT = 100;

    @Test
    void keepsEveryInvariantAndReachesTheRecoveryPaths() {
        Set<String> eventNames = new HashSet<>();
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            try {
                eventNames.addAll(
                        Simulation.runSeed(seed, _ -> {}).eventCounts().keySet());
            } catch (InvariantViolation violation) {
                throw new AssertionError("replay with: simulator/run " + seed, violation);
            }
        }
        assertThat(eventNames).contains("checkpoint_transfers", "log_reads", "restored_disks", "wiped_disks");
    }

    @Test
    void replaysTheSameHistoryFromTheSameSeed() {
        for (long seed = 1; seed <= 5; seed++) {
            Simulation.Result first = Simulation.runSeed(seed, _ -> {});
            assertThat(Simulation.runSeed(seed, _ -> {}).equals(first))
                    .as("seed %d", seed)
                    .isTrue();
        }
    }
}
