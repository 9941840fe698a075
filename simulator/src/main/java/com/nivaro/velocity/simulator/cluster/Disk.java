package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.FoundingReplicas;
import com.nivaro.velocity.raft.log.MachineIdentity;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.simulator.filesystem.SimulatedFileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A node's files, its shared log with group commit, and its marker, which lives in memory and is lost on reboot. */
public final class Disk {
    private record Write(long sequence, Runnable effect) {}

    private record Backup(long sequence, ClusterLayout layout, List<PartitionFiles> files) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final SimulatedNode node;
    private final ArrayDeque<Write> unsyncedWrites = new ArrayDeque<>();
    private final boolean[] markedVerified;
    private final int[] suspensionPeerIds;

    /** By partition: whether data may be missing here and the replica has not been verified since. */
    private final boolean[] awaitsRepair;

    /** By partition: whether the replica has been verified since its creation, and so may be a voter. */
    private final boolean[] wasVerified;

    private Backup backup;
    private ClusterLayout layout;
    private List<PartitionFiles> files;
    private long lastSequence;
    private long durableSequence;
    private long markerSequence;
    private long extraSyncNanos;
    private long lookupNanos;
    private long lookupEndNanos;
    private long stallEndNanos;
    private long crashCount;
    private long machineCount = 1;
    private long machineNumber = 1;
    private boolean isSyncing;

    Disk(SimulatedCluster cluster, SimulatedNode node, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.random = random;
        scheduler = cluster.getScheduler();
        layout = cluster.getLayout();
        int partitionCount = layout.getPartitionCount();
        wasVerified = new boolean[partitionCount];
        markedVerified = new boolean[partitionCount];
        suspensionPeerIds = new int[partitionCount];
        awaitsRepair = new boolean[partitionCount];
        files = new ArrayList<>(createEmptyFiles());
        listHeldPartitions()
                .forEach(partition -> getFiles(partition).saveHardState(FoundingReplicas.encodeHardState()));
        takeBackup();
        markForRepair();
    }

    public void setExtraSyncNanos(long nanos) {
        extraSyncNanos = nanos;
    }

    /** Makes the lookups of records run one at a time, for {@code nanos} per key. */
    public void setLookupNanos(long nanos) {
        lookupNanos = nanos;
    }

    /** Completes no further lookup or sync for {@code nanos}. */
    public void stallFor(long nanos) {
        stallEndNanos = scheduler.getNowNanos() + nanos;
        lookupEndNanos = Math.max(lookupEndNanos, scheduler.getNowNanos()) + nanos;
    }

    /** Queues a lookup, and returns the delay until the disk has served it. */
    long reserveLookup(int keyCount) {
        lookupEndNanos = Math.max(lookupEndNanos, scheduler.getNowNanos()) + keyCount * lookupNanos;
        return lookupEndNanos - scheduler.getNowNanos();
    }

    public boolean hasChangedMachines() {
        return machineCount > 1;
    }

    /** Returns whether losing another node's disk now would make two lost disks. */
    public boolean isAwaitingRepair() {
        return listHeldPartitions().stream().anyMatch(partition -> awaitsRepair[partition]);
    }

    public boolean isAwaitingRepair(int partition) {
        return awaitsRepair[partition];
    }

    /** Returns whether a replica here may need an answer from every voter. */
    public boolean isAwaitingVerification() {
        return isAwaitingRepair()
                || listHeldPartitions().stream()
                        .anyMatch(partition -> wasVerified[partition] && !markedVerified[partition]);
    }

    /** Returns whether the replica has synced {@code index}, or has lost data that it will recover before it votes. */
    public boolean coversIndex(int partition, long index) {
        return awaitsRepair[partition] || getFiles(partition).getLastIndex() >= index;
    }

    /** Damages the checkpoints that exist, or undoes that. */
    public void setCheckpointsDamaged(boolean isDamaged) {
        files.forEach(replica -> replica.hasDamagedCheckpoint =
                isDamaged && replica.store.getPoint().index() > 0);
    }

    /** Deletes what a node keeps for some minutes: spare files, and the files of failed transfers. */
    public void expireTemporaryFiles() {
        streamOpenStores().forEach(RealCheckpointStore::expireTemporaryFiles);
    }

    public boolean hasOutgoingSnapshot() {
        return streamOpenStores().anyMatch(RealCheckpointStore::hasOutgoingSnapshot);
    }

    /** Returns a description of each file of a real store that contains one of the ASCII {@code texts}. */
    public List<String> searchFiles(Collection<String> texts) {
        return streamOpenStores()
                .flatMap(store -> store.searchFiles(texts).stream())
                .toList();
    }

    public void takeBackup() {
        backup = new Backup(durableSequence, layout, copyFiles(files));
    }

    /** Replaces the files of a stopped node by its last backup. */
    public void restoreBackup() {
        replaceFiles(backup.sequence(), backup.layout(), copyFiles(backup.files()));
    }

    /**
     * Continues a stopped node on another machine, with a copy of its files. Returns the action that puts the node, once
     * it is stopped again, on the first machine, whose marker still matches the files that were left there.
     */
    public Runnable moveToOtherMachine() {
        Backup left = new Backup(durableSequence, layout, copyFiles(files));
        boolean[] leftVerified = markedVerified.clone();
        int[] leftPeerIds = suspensionPeerIds.clone();
        long leftMarkerSequence = markerSequence;
        long leftMachineNumber = machineNumber;
        machineNumber = ++machineCount;
        dropMarker();
        return () -> {
            machineNumber = leftMachineNumber;
            replaceFiles(left.sequence(), left.layout(), left.files());
            System.arraycopy(leftVerified, 0, markedVerified, 0, leftVerified.length);
            System.arraycopy(leftPeerIds, 0, suspensionPeerIds, 0, leftPeerIds.length);
            markerSequence = leftMarkerSequence;
        };
    }

    /** Empties the disk of a stopped node, which then starts with the initial map. */
    public void wipe() {
        replaceFiles(0, cluster.getMetadata().getInitialLayout(), createEmptyFiles());
    }

    /** Removes the marker of a stopped node, and what its stores have not synced, as a reboot does. */
    public void dropMarker() {
        files.forEach(replica -> replica.store.losePower());
        Arrays.fill(markedVerified, false);
        Arrays.fill(suspensionPeerIds, NodeAddress.NO_NODE);
        markerSequence = 0;
    }

    public Optional<Configuration> findConfiguration(int partition) {
        return getFiles(partition).findConfiguration();
    }

    PartitionFiles getFiles(int partition) {
        return files.get(partition);
    }

    ClusterLayout getLayout() {
        return layout;
    }

    void saveLayout(ClusterLayout newLayout) {
        layout = newLayout;
    }

    /** Deletes a replica after its queued writes, and then runs {@code callback}. */
    void submitDeletion(int partition, Runnable callback) {
        submitWrite(() -> {
            deleteReplica(partition);
            cluster.countEvent("deleted_replicas");
            callback.run();
        });
    }

    /** Completes the deletions that a crash has interrupted. */
    void deleteUnlistedReplicas() {
        IntStream.range(0, files.size())
                .filter(partition -> !layout.hasReplica(partition, node.getId()))
                .forEach(this::deleteReplica);
    }

    long getExtraSyncNanos() {
        return extraSyncNanos;
    }

    void setVerified(int partition, boolean isVerified) {
        markedVerified[partition] = isVerified;
        suspensionPeerIds[partition] = NodeAddress.NO_NODE;
        wasVerified[partition] |= isVerified;
        awaitsRepair[partition] &= !isVerified;
    }

    void setSuspended(int partition, int peerId) {
        markedVerified[partition] = false;
        suspensionPeerIds[partition] = peerId;
    }

    /** Compares the files with the marker, at the start of a process. */
    void checkMarker() {
        if (durableSequence < markerSequence) {
            files.forEach(partitionFiles -> partitionFiles.isDamaged = true);
        }
        markerSequence = durableSequence;
    }

    RecoveredLog recoverLog(int partition) {
        return getFiles(partition)
                .recoverLog(markedVerified[partition], suspensionPeerIds[partition])
                .withMachine(new MachineIdentity(machineNumber, 0));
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
        files.forEach(replica -> replica.store.closeStore());
        isSyncing = false;
        int persistedCount = random.nextBoolean() ? 0 : random.nextInt(unsyncedWrites.size() + 1);
        persistWrites(lastSequence - unsyncedWrites.size() + persistedCount);
        unsyncedWrites.clear();
    }

    private void deleteReplica(int partition) {
        files.set(partition, createEmptyFiles(partition)).store.closeStore();
        setVerified(partition, false);
        wasVerified[partition] = false;
    }

    private Stream<RealCheckpointStore> streamOpenStores() {
        return files.stream()
                .flatMap(replica ->
                        replica.store instanceof RealCheckpointStore store && store.isOpen() ? Stream.of(store) : null);
    }

    private void markForRepair() {
        listHeldPartitions().forEach(partition -> awaitsRepair[partition] = true);
    }

    private List<Integer> listHeldPartitions() {
        return cluster.getLayout().getPartitions(node.getId(), 0, 1);
    }

    private void startSync() {
        long sequence = lastSequence;
        long latencyNanos = random.nextLong(200_000, random.nextInt(20) == 0 ? 8 * MILLISECOND : MILLISECOND);
        runUnlessCrashed(latencyNanos + extraSyncNanos + Math.max(0, stallEndNanos - scheduler.getNowNanos()), () -> {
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

    private void replaceFiles(long sequence, ClusterLayout newLayout, List<PartitionFiles> newFiles) {
        if (node.isRunning()) {
            throw new IllegalStateException("node id=%s must be stopped first".formatted(node.getId()));
        }
        files = new ArrayList<>(newFiles);
        layout = newLayout;
        durableSequence = sequence;
        markForRepair();
    }

    private List<PartitionFiles> createEmptyFiles() {
        return IntStream.range(0, awaitsRepair.length)
                .mapToObj(this::createEmptyFiles)
                .toList();
    }

    private PartitionFiles createEmptyFiles(int partition) {
        return new PartitionFiles(
                cluster.getSettings().hasRealStore()
                        ? new RealCheckpointStore(cluster, partition, new SimulatedFileSystem(random.split()))
                        : new ModelCheckpointStore());
    }

    private static List<PartitionFiles> copyFiles(List<PartitionFiles> source) {
        return source.stream().map(PartitionFiles::copy).toList();
    }
}
