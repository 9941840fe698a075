package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.clock.ClockControl;
import com.nivaro.velocity.testkit.clock.ClockError;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Faults of one node's wall clock, its monotonic clock or both, if possible while it is an owner. */
final class ClockFaults {
    private static final List<Duration> STEPS =
            List.of(Duration.ofMillis(500), Duration.ofSeconds(20), Duration.ofDays(1));
    private static final List<Double> DRIFT_RATES = List.of(0.5, 0.9, 1.1, 2.0, 100.0);

    /** Several changes share the two restarts that attach and remove the agent. */
    private static final int CHANGE_COUNT = 4;

    private record Change(ClockError wall, ClockError monotonic) {
        @Override
        public String toString() {
            return "wall %s, monotonic %s".formatted(wall, monotonic);
        }
    }

    private ClockFaults() {}

    /** Starts the node with a wall clock that is a day fast or slow. */
    static Injection offsetClock(FaultTarget target) {
        ClockError offset = new ClockError(Duration.ofDays(target.random().nextBoolean() ? 1 : -1), 1);
        return runWithChanges(target, offset, List.of(new Change(offset, ClockError.NONE)));
    }

    static Injection stepClocks(FaultTarget target) {
        return changeClocks(
                target,
                () -> new ClockError(
                        target.chooseElement(STEPS).multipliedBy(target.random().nextBoolean() ? 1 : -1), 1));
    }

    static Injection driftClocks(FaultTarget target) {
        return changeClocks(target, () -> new ClockError(Duration.ZERO, target.chooseElement(DRIFT_RATES)));
    }

    static Injection freezeClock(FaultTarget target) {
        return changeClocks(target, () -> new ClockError(Duration.ZERO, 0));
    }

    private static Injection changeClocks(FaultTarget target, Supplier<ClockError> errors) {
        List<Change> changes = Stream.generate(errors)
                .limit(CHANGE_COUNT)
                .map(error -> chooseClocks(target, error))
                .toList();
        return runWithChanges(target, ClockError.NONE, changes);
    }

    /** The two clocks never run slow together, since {@code staleness_ms} is then too low until a peer is heard. */
    private static Change chooseClocks(FaultTarget target, ClockError error) {
        int choice = target.random().nextInt(error.rate() < 1 ? 2 : 4);
        return new Change(choice == 0 ? ClockError.NONE : error, choice == 1 ? ClockError.NONE : error);
    }

    private static Injection runWithChanges(FaultTarget target, ClockError wallAtStart, List<Change> changes) {
        ClockControl control = new ClockControl(target.node().getConfigFile());
        try {
            control.setErrors(wallAtStart, ClockError.NONE);
            restartNode(target);
            target.probe().waitUntilRecovered();
            target.probe().waitForOwnership(target.getNodeId());
            StringBuilder description = new StringBuilder("owning %s partitions"
                    .formatted(target.probe()
                            .getOwnedPartitions(target.getNodeId())
                            .size()));
            for (Change change : changes) {
                control.setErrors(change.wall(), change.monotonic());
                description.append("; %s %s".formatted(change, target.holdFault()));
                control.setErrors(ClockError.NONE, ClockError.NONE);
                target.holdFault();
            }
            return Injection.createHit(description.toString());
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
