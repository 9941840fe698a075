package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.raft.RecoveredLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A node's files, its shared log with group commit, and its marker, which lives in memory and is lost on reboot. */
public final class Disk {
    private record Write(long sequence, Runnable effect) {}

    private record Backup(long sequence, List<PartitionFiles> files) {}

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final SimulatedNode node;
    private final ArrayDeque<Write> unsyncedWrites = new ArrayDeque<>();
    private final boolean[] markedVerified;

    /** By partition: whether data may be missing here and the replica has not been verified since. */
    private final boolean[] awaitsRepair;

    private Backup backup;
    private List<PartitionFiles> files;
    private long lastSequence;
    private long durableSequence;
    private long markerSequence;
    private long extraSyncNanos;
    private long crashCount;
    private boolean isSyncing;

    Disk(SimulatedNode node, Scheduler scheduler, SplittableRandom random, int partitionCount) {
        this.node = node;
        this.scheduler = scheduler;
        this.random = random;
        markedVerified = new boolean[partitionCount];
        awaitsRepair = new boolean[partitionCount];
        files = createEmptyFiles();
        backup = new Backup(0, createEmptyFiles());
        Arrays.fill(awaitsRepair, true);
    }

    public void setExtraSyncNanos(long nanos) {
        extraSyncNanos = nanos;
    }

    /** Returns whether losing another node's disk now would make two lost disks. */
    public boolean isAwaitingRepair() {
        return IntStream.range(0, awaitsRepair.length).anyMatch(partition -> awaitsRepair[partition]);
    }

    public void takeBackup() {
        backup = new Backup(durableSequence, copyFiles(files));
    }

    /** Replaces the files of a stopped node by its last backup. */
    public void restoreBackup() {
        replaceFiles(backup.sequence(), copyFiles(backup.files()));
    }

    /** Empties the disk of a stopped node. */
    public void wipe() {
        replaceFiles(0, createEmptyFiles());
    }

    /** Removes the marker of a stopped node, as a reboot does. */
    public void dropMarker() {
        Arrays.fill(markedVerified, false);
        markerSequence = 0;
    }

    PartitionFiles getFiles(int partition) {
        return files.get(partition);
    }

    long getExtraSyncNanos() {
        return extraSyncNanos;
    }

    void setVerified(int partition, boolean isVerified) {
        markedVerified[partition] = isVerified;
        awaitsRepair[partition] &= !isVerified;
    }

    /** Compares the files with the marker, at the start of a process. */
    void checkMarker() {
        if (durableSequence < markerSequence) {
            files.forEach(partitionFiles -> partitionFiles.isDamaged = true);
        }
        markerSequence = durableSequence;
    }

    RecoveredLog recoverLog(int partition) {
        return getFiles(partition).recoverLog(markedVerified[partition]);
    }

    /** Queues a log write, whose {@code effect} on the files happens when it becomes durable. */
    long submitWrite(Runnable effect) {
        unsyncedWrites.add(new Write(++lastSequence, effect));
        if (!isSyncing) {
            isSyncing = true;
            runUnlessCrashed(0, this::startSync);
        }
        return lastSequence;
    }

    /** Keeps a random prefix of the unsynced writes, often none. */
    void crash() {
        crashCount++;
        isSyncing = false;
        int survivorCount = random.nextBoolean() ? 0 : random.nextInt(unsyncedWrites.size() + 1);
        persistWrites(lastSequence - unsyncedWrites.size() + survivorCount);
        unsyncedWrites.clear();
    }

    private void startSync() {
        long sequence = lastSequence;
        long latencyNanos = random.nextLong(200_000, random.nextInt(20) == 0 ? 8 * MILLISECOND : MILLISECOND);
        runUnlessCrashed(latencyNanos + extraSyncNanos, () -> {
            persistWrites(sequence);
            markerSequence = durableSequence;
            node.onLogDurable(sequence);
            isSyncing = !unsyncedWrites.isEmpty();
            if (isSyncing) {
                startSync();
            }
        });
    }

    private void persistWrites(long sequence) {
        while (!unsyncedWrites.isEmpty() && unsyncedWrites.getFirst().sequence() <= sequence) {
            Write write = unsyncedWrites.removeFirst();
            write.effect().run();
            durableSequence = write.sequence();
        }
    }

    private void runUnlessCrashed(long delayNanos, Runnable action) {
        long expectedCrashCount = crashCount;
        scheduler.schedule(delayNanos, () -> {
            if (crashCount == expectedCrashCount) {
                action.run();
            }
        });
    }

    private void replaceFiles(long sequence, List<PartitionFiles> newFiles) {
        if (node.isRunning()) {
            throw new IllegalStateException("node id=%d must be stopped first".formatted(node.getId()));
        }
        files = newFiles;
        durableSequence = sequence;
        Arrays.fill(awaitsRepair, true);
    }

    private List<PartitionFiles> createEmptyFiles() {
        return IntStream.range(0, awaitsRepair.length)
                .mapToObj(_ -> new PartitionFiles())
                .toList();
    }

    private static List<PartitionFiles> copyFiles(List<PartitionFiles> source) {
        return source.stream().map(PartitionFiles::copy).toList();
    }
}
