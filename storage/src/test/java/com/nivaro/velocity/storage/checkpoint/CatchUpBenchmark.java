package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Pacer;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Measures the CPU time of checkpoints, of a catch-up by records and of the proofs. The arguments are a new directory and the millions of
 * stored events.
 */
final class CatchUpBenchmark {
    private static final int CHECKPOINT_EVENT_COUNT = 250_000;
    private static final int MISSED_CHECKPOINT_COUNT = 2;
    private static final int ROUND_COUNT = 4;

    private CatchUpBenchmark() {}

    private interface Work {
        void runWork() throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        int checkpointCount = Integer.parseInt(arguments[1]) * 1_000_000 / CHECKPOINT_EVENT_COUNT;
        try (var sender = new StoreFixture(directory.resolve("sender"), CHECKPOINT_EVENT_COUNT);
                var receiver = new StoreFixture(directory.resolve("receiver"), CHECKPOINT_EVENT_COUNT);
                var unchecked = new StoreFixture(directory.resolve("unchecked"), CHECKPOINT_EVENT_COUNT, false)) {
            sender.writeCheckpointsThrough(checkpointCount);
            receiver.writeCheckpointsThrough(checkpointCount);
            unchecked.writeCheckpointsThrough(8);
            for (int round = 0; round < ROUND_COUNT; round++) {
                measureWork(
                        "missed checkpoints without checksums",
                        () -> unchecked.writeCheckpointsThrough(unchecked.getIndex() + MISSED_CHECKPOINT_COUNT));
                measureWork(
                        "missed checkpoints with checksums",
                        () -> sender.writeCheckpointsThrough(sender.getIndex() + MISSED_CHECKPOINT_COUNT));
                measureWork("receiver of a catch-up by records", () -> TransferPipe.catchUpByRecords(sender, receiver));
            }
            var pacer = new Pacer(Long.MAX_VALUE);
            measureWork("pages of all files", () -> receiver.store.getVerifier().verifyFiles(pacer));
            measureWork("pages and records of all files", receiver.store.getVerifier()::verifyChecksums);
        }
    }

    private static void measureWork(String name, Work work) throws Exception {
        var threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        work.runWork();
        System.out.printf(
                "%s: %s CPU ms%n",
                name,
                Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos).toMillis());
    }
}
