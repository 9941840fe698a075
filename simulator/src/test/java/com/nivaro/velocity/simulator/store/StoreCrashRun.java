package com.nivaro.velocity.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.filesystem.FileFault;
import com.nivaro.velocity.simulator.filesystem.SimulatedFileSystem;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointSnapshot;
import com.nivaro.velocity.storage.checkpoint.FileVerifier;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Two replicas that write the checkpoints of one log and copy from each other, with a fault in many of the steps. */
final class StoreCrashRun implements AutoCloseable {
    private static final int STEP_COUNT = 150;

    /** A running purge and the next one each wait for window segments, and then for spilled deltas. */
    private static final int PURGE_CHECKPOINT_COUNT = 16;

    private static final ReceiveOptions ONE_LOG = new ReceiveOptions(0, (_, _) -> true, true);

    private interface FileAction {
        void runAction() throws IOException;
    }

    private final SplittableRandom random;
    private final CheckpointLog log;
    private final CheckpointOptions options;
    private final boolean damagesFiles;
    private final boolean erasesKeys;
    private final List<Replica> replicas;
    private final Map<String, Long> eventCounts = new TreeMap<>();
    private final List<String> trace = new ArrayList<>();

    private StoreCrashRun(long seed, Predicate<Path> isSyncIgnored, boolean erasesKeys) {
        this.erasesKeys = erasesKeys;
        random = new SplittableRandom(seed);
        log = new CheckpointLog(random.split(), erasesKeys);
        options = SimulatedStore.createOptions(1, random).withPurgeInterval(0);
        // Where damage is expected, damage that the store itself has caused would pass.
        damagesFiles = random.nextInt(3) == 0;
        replicas = List.of(new Replica("a"), new Replica("b"));
        for (Replica replica : replicas) {
            replica.fileSystem.ignoreSyncs(isSyncIgnored);
            SimulatedStore.setReuseListener(replica.fileSystem, () -> countEvent("reused_files"));
        }
    }

    /** Returns how often each event has occurred, or throws an {@link AssertionError}. */
    static Map<String, Long> runSeed(long seed, Predicate<Path> isSyncIgnored) {
        return runSeed(seed, isSyncIgnored, false);
    }

    static Map<String, Long> runSeed(long seed, Predicate<Path> isSyncIgnored, boolean erasesKeys) {
        try (var run = new StoreCrashRun(seed, isSyncIgnored, erasesKeys)) {
            try {
                run.runSteps();
            } catch (AssertionError | RuntimeException failure) {
                List<String> lastLines = run.trace.subList(Math.max(0, run.trace.size() - 25), run.trace.size());
                throw new AssertionError(
                        "seed=%s failed after:%n%s".formatted(seed, String.join("\n", lastLines)), failure);
            }
            return run.eventCounts;
        }
    }

    @Override
    public void close() {
        replicas.forEach(Replica::closeStore);
    }

    private void runSteps() {
        replicas.forEach(Replica::openStore);
        for (int step = 0; step < STEP_COUNT; step++) {
            int index = random.nextInt(3) / 2;
            runStep(replicas.get(index), replicas.get(1 - index));
        }
        for (Replica replica : replicas) {
            replica.restart(true);
            replica.checkContent(1);
            replica.runAction("scrub", () -> replica.getStore().getVerifier().verifyChecksums());
            if (erasesKeys && !replica.isDamaged) {
                replica.runAction("purge", replica::completePurge);
            }
        }
    }

    private void runStep(Replica replica, Replica peer) {
        int action = random.nextInt(100);
        if (action < 3 && damagesFiles) {
            replica.isDamaged = true;
            trace.add("%s: damage of %s".formatted(replica.name, replica.fileSystem.damageFile()));
            replica.checkContent(1);
        } else if (action < 10) {
            replica.restart(random.nextBoolean());
        } else if (action < 20) {
            // A repeated transfer resumes from the files of a failed one.
            do {
                replica.copyFrom(peer);
            } while (random.nextBoolean());
        } else if (action < 25) {
            replica.runWithFault("snapshot", replica::replaceSnapshot);
        } else if (action < 30) {
            replica.runWithFault("lookups", () -> log.checkStore(replica.getStore(), 0.05));
        } else if (action < 35) {
            replica.runWithFault("filter_load", () -> {
                for (int count = 0; count < 20 && replica.opened.storage().tryLoadFilterPlanes(); count++) {}
            });
        } else if (action < 55) {
            replica.runWithFault("maintenance", () -> {
                for (int count = random.nextInt(1, erasesKeys ? 60 : 8);
                        count > 0 && replica.getStore().tryRunMaintenance();
                        count--) {
                    countEvent("maintenance_steps");
                }
                if (replica.getStore().getPurge().needsCleanup()
                        && replica.getStore().getPurge().tryCompleteCleanup(() -> () -> true)) {
                    countEvent("purges");
                }
            });
        } else {
            replica.writeCheckpoint();
        }
    }

    private void countEvent(String name) {
        eventCounts.merge(name, 1L, Long::sum);
    }

    private final class Replica {
        private final String name;
        private final SimulatedFileSystem fileSystem = new SimulatedFileSystem(random.split());
        private SimulatedStore opened;
        private CheckpointSnapshot snapshot;

        /** A restart must find a checkpoint from the last acknowledged one to the highest attempted one. */
        private int acknowledgedIndex;

        private int attemptedIndex;

        /** Whether the store may report damage, because its files were damaged or the device has failed. */
        private boolean isDamaged;

        private FileFault fault;
        private long earlierFailureCount;

        Replica(String name) {
            this.name = name;
        }

        PartitionStore getStore() {
            return opened.store();
        }

        void writeCheckpoint() {
            int index = CheckpointLog.getIndex(getStore()) + 1;
            attemptedIndex = Math.max(attemptedIndex, index);
            runWithFault("checkpoint", () -> {
                log.writeCheckpoint(getStore(), index);
                acknowledgedIndex = index;
            });
        }

        void copyFrom(Replica source) {
            int previousIndex = CheckpointLog.getIndex(getStore());
            attemptedIndex = Math.max(attemptedIndex, CheckpointLog.getIndex(source.getStore()));
            long maxByteCount = random.nextInt(4) == 0 ? random.nextInt(100_000) : Long.MAX_VALUE;
            source.scheduleFault(0.1);
            runWithFault("transfer", () -> {
                try {
                    if (opened.receiveCheckpoint(source.opened, ONE_LOG, maxByteCount) != null) {
                        acknowledgedIndex = CheckpointLog.getIndex(getStore());
                        assertThat(acknowledgedIndex).isGreaterThanOrEqualTo(previousIndex);
                        countEvent("installed_transfers");
                    }
                } catch (IOException failure) {
                    assertThat(CheckpointLog.getIndex(getStore())).isEqualTo(previousIndex);
                    if (maxByteCount == Long.MAX_VALUE && !source.isDamaged && !source.hasFailed()) {
                        throw failure;
                    }
                }
            });
            source.endFault();
            source.recoverFromFault();
        }

        /** A snapshot stays intact whatever the store has done since. */
        void replaceSnapshot() throws IOException {
            CheckpointSnapshot previous = snapshot;
            snapshot = null;
            if (previous != null) {
                FileVerifier.verifyFiles(
                        previous.directory(),
                        0,
                        _ -> true,
                        getStore().getTransfers().getTransferPacer());
                assertThat(FileVerifier.readLogIndex(previous.directory(), 0)).isEqualTo(previous.index());
                getStore().getSnapshots().discardSnapshot(previous);
                countEvent("verified_snapshots");
            }
            snapshot = getStore().getCheckpoint() == null
                    ? null
                    : getStore().getSnapshots().linkCheckpoint(0);
        }

        /** Without faults, the erasures so far are purged within a few checkpoints, and no file names their cards. */
        void completePurge() throws IOException {
            for (int count = 0; count < PURGE_CHECKPOINT_COUNT; count++) {
                log.writeCheckpoint(getStore(), CheckpointLog.getIndex(getStore()) + 1);
                while (getStore().tryRunMaintenance()) {}
            }
            // They would be deleted after some minutes.
            opened.expireTemporaryFiles(fileSystem, 0);
            for (int count = 0; count < 2; count++) {
                getStore().getPurge().tryCompleteCleanup(() -> () -> true);
            }
            long purgedOffset = getStore().getPurge().getPurgedOffset();
            assertThat(purgedOffset)
                    .isGreaterThanOrEqualTo(
                            log.getErasureOffset(CheckpointLog.getIndex(getStore()) - PURGE_CHECKPOINT_COUNT));
            log.checkStore(getStore(), 1);
            List<String> cards = log.listErasedCards(purgedOffset);
            Deque<Path> paths = new ArrayDeque<>(List.of(fileSystem.getPath("/state")));
            for (Path path = paths.poll(); path != null; path = paths.poll()) {
                if (Files.isDirectory(path)) {
                    paths.addAll(Directories.listChildren(path));
                } else {
                    assertThat(cards)
                            .as("cards in %s", path)
                            .noneMatch(new String(Files.readAllBytes(path), StandardCharsets.ISO_8859_1)::contains);
                }
            }
        }

        void runWithFault(String description, FileAction action) {
            scheduleFault(0.5);
            runAction(description, action);
            recoverFromFault();
        }

        void restart(boolean losesPower) {
            stopProcess(losesPower);
            openStore();
            checkContent(0.1);
        }

        void openStore() {
            while (opened == null) {
                scheduleFault(0.3);
                boolean isFaultless = fault == null;
                runAction("open", () -> {
                    opened = SimulatedStore.openStore(fileSystem, options, 0, random);
                    opened.store().enableChecksums();
                });
                assertThat(opened == null && isFaultless)
                        .as("failure of a start without a fault")
                        .isFalse();
                if (opened == null || fileSystem.hasCrashed()) {
                    stopProcess(random.nextBoolean());
                }
            }
            int index = CheckpointLog.getIndex(getStore());
            assertThat(getStore().wasDamaged() && !isDamaged)
                    .as("reset of an undamaged store")
                    .isFalse();
            if (isDamaged && index == 0) {
                countEvent("resets");
            } else {
                assertThat(index).as("index after a restart").isBetween(acknowledgedIndex, attemptedIndex);
            }
            acknowledgedIndex = index;
            attemptedIndex = index;
        }

        void checkContent(double keyShare) {
            runAction("check", () -> log.checkStore(getStore(), keyShare));
        }

        /** An action may fail only for an injected fault, and may report damage only if there can be some. */
        void runAction(String description, FileAction action) {
            IOException failure = null;
            trace.add("%s: %s at index=%s with fault=%s".formatted(name, description, acknowledgedIndex, fault));
            try {
                action.runAction();
            } catch (IOException thrown) {
                failure = thrown;
                trace.add("  " + thrown);
            }
            boolean hasFailed = hasFailed();
            if (hasFailed) {
                countEvent(fault + " in " + description);
            }
            endFault();
            boolean isDamage = failure instanceof DamagedStoreException;
            if (isDamage && isDamaged) {
                countEvent("reported_damages");
            }
            if (failure != null && !isDamaged && !fileSystem.hasCrashed() && (isDamage || !hasFailed)) {
                throw new AssertionError("unexpected failure", failure);
            }
        }

        void closeStore() {
            if (opened != null) {
                opened.close();
            }
            opened = null;
            snapshot = null;
        }

        private void scheduleFault(double probability) {
            if (random.nextDouble() < probability) {
                FileFault[] faults = FileFault.values();
                fault = faults[random.nextInt(faults.length)];
                fault = fault == FileFault.DEVICE_ERROR && !damagesFiles ? FileFault.CRASH : fault;
                // A repeated failure also reaches the code that undoes the first.
                fileSystem.scheduleFault(
                        fault,
                        random.nextInt(1 << random.nextInt(3, 10)),
                        random.nextBoolean() ? 1 : random.nextInt(2, 6));
                earlierFailureCount = fileSystem.getFailureCount();
            }
        }

        private boolean hasFailed() {
            return fault != null && fileSystem.getFailureCount() > earlierFailureCount;
        }

        private void endFault() {
            isDamaged |= hasFailed() && fault == FileFault.DEVICE_ERROR;
            fault = null;
            fileSystem.cancelFault();
        }

        private void recoverFromFault() {
            if (fileSystem.hasCrashed()) {
                restart(random.nextInt(4) > 0);
            } else {
                assertThat(getStore().hasDamage() && !isDamaged)
                        .as("damage of an undamaged store")
                        .isFalse();
                assertThat(CheckpointLog.getIndex(getStore())).isBetween(acknowledgedIndex, attemptedIndex);
            }
        }

        /** Closing a store changes no file, so it stands for a kill. */
        private void stopProcess(boolean losesPower) {
            trace.add("%s: %s".formatted(name, losesPower ? "power loss" : "kill"));
            countEvent(losesPower ? "power_losses" : "kills");
            closeStore();
            if (losesPower) {
                fileSystem.losePower();
            }
            fileSystem.restartProcess();
        }
    }
}
