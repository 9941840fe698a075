package com.nivaro.velocity.simulator;

import com.nivaro.velocity.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs a range of seeds on several threads. A single seed is replayed with a trace. */
public final class SimulatorMain {
    private static final int MAX_FAILURE_COUNT = 10;

    private final boolean hasMoves;
    private final boolean hasSchemaChanges;
    private final boolean forcesRealStore;
    private final boolean hasPurges;
    private final long endSeed;
    private final AtomicLong nextSeed;
    private final AtomicLong passedCount = new AtomicLong();
    private final Map<Long, InvariantViolation> failures = new ConcurrentSkipListMap<>();
    private final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

    private SimulatorMain(
            boolean hasMoves,
            boolean hasSchemaChanges,
            boolean forcesRealStore,
            boolean hasPurges,
            long firstSeed,
            long seedCount) {
        this.hasMoves = hasMoves;
        this.hasSchemaChanges = hasSchemaChanges;
        this.forcesRealStore = forcesRealStore;
        this.hasPurges = hasPurges;
        nextSeed = new AtomicLong(firstSeed);
        endSeed = firstSeed + seedCount;
    }

    public static void main(String[] allArguments) throws InterruptedException {
        List<String> remainingArguments = new ArrayList<>(List.of(allArguments));
        boolean hasMoves = remainingArguments.remove("--moves");
        boolean hasSchemaChanges = remainingArguments.remove("--schema-changes");
        boolean forcesRealStore = remainingArguments.remove("--real-store");
        boolean hasPurges = remainingArguments.remove("--purges");
        String[] arguments = remainingArguments.toArray(String[]::new);
        if (arguments.length == 0
                || arguments.length > 3
                || !Arrays.stream(arguments).allMatch(argument -> argument.matches("\\d{1,9}"))) {
            System.err.println(
                    "usage: simulator/run [--moves] [--schema-changes] [--real-store] [--purges] FIRST_SEED [SEED_COUNT [THREAD_COUNT]]");
            System.exit(2);
        }
        long firstSeed = Long.parseLong(arguments[0]);
        if (arguments.length == 1) {
            System.out.println(Simulation.runSeed(
                            firstSeed, hasMoves, hasSchemaChanges, forcesRealStore, hasPurges, System.out::println)
                    .eventCounts());
            return;
        }
        int threadCount = arguments.length == 3
                ? Integer.parseInt(arguments[2])
                : Runtime.getRuntime().availableProcessors();
        boolean passed = new SimulatorMain(
                        hasMoves, hasSchemaChanges, forcesRealStore, hasPurges, firstSeed, Long.parseLong(arguments[1]))
                .runSeeds(threadCount);
        System.exit(passed ? 0 : 1);
    }

    private boolean runSeeds(int threadCount) throws InterruptedException {
        long seedCount = endSeed - nextSeed.get();
        long startNanos = System.nanoTime();
        List<Thread> threads = IntStream.range(0, threadCount)
                .mapToObj(_ -> Thread.ofPlatform().start(this::runWorker))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        failures.forEach((seed, violation) -> System.out.printf("seed %s: %s%n", seed, violation.getMessage()));
        System.out.println(eventCounts);
        System.out.printf(
                "%s seeds passed, %s failed, in %.1f s (%.0f seeds/s)%n",
                passedCount.get(), failures.size(), seconds, passedCount.get() / seconds);
        return passedCount.get() == seedCount;
    }

    private void runWorker() {
        while (failures.size() < MAX_FAILURE_COUNT) {
            long seed = nextSeed.getAndIncrement();
            if (seed >= endSeed) {
                return;
            }
            try {
                Simulation.runSeed(seed, hasMoves, hasSchemaChanges, forcesRealStore, hasPurges, _ -> {})
                        .eventCounts()
                        .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
                passedCount.incrementAndGet();
            } catch (InvariantViolation violation) {
                failures.put(seed, violation);
            }
        }
    }
}
