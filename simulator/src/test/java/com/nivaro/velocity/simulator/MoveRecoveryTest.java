package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MoveRecoveryTest {
    private static final long FIRST_SEED = Long.getLong("recovery.firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger("recovery.seeds", 30);

    @Test
    void documentedCommandsRestoreHealthAfterCancellationsFullDisksAndDeadTargets() {
        Map<String, Long> eventCounts = new TreeMap<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try (MoveRecoveryRun run = new MoveRecoveryRun(seed)) {
                run.runScenario().forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
            } catch (AssertionError failure) {
                throw new AssertionError(
                        "replay with -Drecovery.firstSeed=%s -Drecovery.seeds=1".formatted(seed), failure);
            }
        }
        System.out.println(eventCounts);
        if (SEED_COUNT > 1) {
            assertThat(eventCounts).containsKeys("started_moves", "destroyed_targets", "full_disks", "refused_drains");
        }
    }
}
