package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.NativeMemory;
import java.util.SplittableRandom;

/** One dense key per scenario, in simulated time. The command and results are in {@code journal/design/windows.md}. */
final class HotKeyBenchmark {
    private static final int READ_COUNT = 1_000_000;
    private static final int BATCH_SIZE = 32;

    private HotKeyBenchmark() {}

    public static void main(String[] arguments) {
        NativeMemory.refillReserve(512 << 20);
        runScenario("warm-up", 1_000_000, 1_000, true, true);
        runScenario("500 events per second for 5 minutes, with totals", 300_000, 500, true, false);
        runScenario("50 events per ms for 5 minutes", 300_000, 50_000, false, false);
        runScenario("the same with totals", 300_000, 50_000, true, false);
        runScenario("15M events, 1 per ms, with totals", 15_000_000, 1_000, true, false);
        runScenario("15M events, each at a random time in the window", 15_000_000, 1_000, false, true);
    }

    private static void runScenario(
            String name, long windowMillis, int eventsPerSecond, boolean readsTotals, boolean isAnyLateness) {
        var random = new SplittableRandom(1);
        var batched = new BatchedStore(windowMillis, readsTotals);
        var batchTimes = new CallTimes();
        var sweepTimes = new CallTimes();
        long logTime = 0;
        long eventCount = 0;
        for (; logTime < windowMillis * 3 / 2; logTime++) {
            if (logTime == windowMillis) {
                batchTimes = new CallTimes();
            }
            for (; eventCount < logTime * eventsPerSecond / 1_000; eventCount++) {
                long lateness = isAnyLateness && logTime >= windowMillis
                        ? random.nextLong(windowMillis)
                        : BatchedStore.generateLateness(random);
                long amount = BatchedStore.generateAmount(random);
                batched.queueEvent(1, logTime - lateness, amount);
                if (eventCount % BATCH_SIZE == 0) {
                    batched.applyEvents(logTime, batchTimes);
                    batched.sweepFully(logTime, sweepTimes);
                }
            }
        }
        System.out.printf("%s: %.1f MB%n", name, batched.store.getAllocatedBytes() / 1e6);
        System.out.println("  add       " + batchTimes.formatSummary(windowMillis / 2 * eventsPerSecond / 1_000));

        var readTimes = new CallTimes();
        long[] totals = new long[4];
        for (int count = 0; count < READ_COUNT; count++) {
            batched.queueRead(1);
            batched.answerReads(logTime + count * windowMillis / READ_COUNT, totals, readTimes);
        }
        System.out.println("  idle read " + readTimes.formatSummary(READ_COUNT));

        var jumpTimes = new CallTimes();
        batched.queueRead(1);
        batched.answerReads(logTime + windowMillis * 9 / 10, totals, jumpTimes);
        System.out.println("  read after a clock step of a tenth of the window " + jumpTimes.formatSummary(1));

        var expiryTimes = new CallTimes();
        batched.sweepFully(logTime + windowMillis - 1000, expiryTimes);
        System.out.println("  expiry    " + expiryTimes.formatSummary(windowMillis * eventsPerSecond / 1_000));
        batched.store.close();
    }
}
