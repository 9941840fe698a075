package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.clock.ClockControl;
import com.nivaro.velocity.testkit.clock.ClockError;
import java.time.Duration;
import java.util.List;

/** Faults of one node's wall clock, its monotonic clock or both, if possible while it is an owner. */
final class ClockFaults {
    private static final List<Duration> STEPS =
            List.of(Duration.ofMillis(500), Duration.ofSeconds(20), Duration.ofDays(1));
    private static final List<Double> DRIFT_RATES = List.of(0.5, 0.9, 1.1, 2.0, 100.0);

    private ClockFaults() {}

    /** Starts the node with a wall clock that is a day fast or slow. */
    static Injection offsetClock(FaultTarget target) {
        ClockError offset = new ClockError(Duration.ofDays(target.random().nextBoolean() ? 1 : -1), 1);
        return runWithErrors(target, offset, offset, ClockError.NONE);
    }

    static Injection stepClocks(FaultTarget target) {
        Duration step = target.chooseElement(STEPS);
        return changeClocks(target, new ClockError(target.random().nextBoolean() ? step : step.negated(), 1));
    }

    static Injection driftClocks(FaultTarget target) {
        return changeClocks(target, new ClockError(Duration.ZERO, target.chooseElement(DRIFT_RATES)));
    }

    static Injection freezeClock(FaultTarget target) {
        return changeClocks(target, new ClockError(Duration.ZERO, 0));
    }

    /** The two clocks never lose time together, since a node then cannot measure {@code staleness_ms}. */
    private static Injection changeClocks(FaultTarget target, ClockError error) {
        int choice = target.random().nextInt(error.losesTime() ? 2 : 4);
        return runWithErrors(
                target, ClockError.NONE, choice == 0 ? ClockError.NONE : error, choice == 1 ? ClockError.NONE : error);
    }

    private static Injection runWithErrors(
            FaultTarget target, ClockError wallAtStart, ClockError wall, ClockError monotonic) {
        ClockControl control = new ClockControl(target.node().getConfigFile());
        try {
            control.setErrors(wallAtStart, ClockError.NONE);
            restartNode(target);
            target.probe().waitUntilRecovered();
            target.probe().waitForOwnership(target.getNodeId());
            int ownedCount =
                    target.probe().getOwnedPartitions(target.getNodeId()).size();
            control.setErrors(wall, monotonic);
            String duration = target.holdFault();
            control.setErrors(ClockError.NONE, ClockError.NONE);
            target.holdFault();
            return Injection.createHit(
                    "wall %s, monotonic %s, owning %s partitions %s".formatted(wall, monotonic, ownedCount, duration));
        } finally {
            control.removeErrors();
            restartNode(target);
        }
    }

    private static void restartNode(FaultTarget target) {
        target.supervisor().stopNode(target.getNodeId());
        target.supervisor().startNode(target.getNodeId());
    }
}
