package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.disk.DiskControl;
import com.nivaro.velocity.testkit.os.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Replaces one node's data directory, damages its checkpoints, or slows disks down. */
final class DiskFaults {
    static final String SCRUB_INTERVAL_KEY = "scrub_interval";
    static final String SCRUB_INTERVAL = "10s";

    private static final Pattern FILE_READ_AT_START =
            Pattern.compile("partition-\\d+/(manifest|store-\\d+/window-\\d+)");
    private static final long BLOCK_BITS = 4096 * Byte.SIZE;
    private static final int MAX_DAMAGED_BLOCK_COUNT = 20_000;
    private static final long MIN_SCRUB_BYTES_PER_SECOND = 4L << 20;
    private static final Duration DAMAGED_SERVICE_TIME = Duration.ofSeconds(5);

    private DiskFaults() {}

    static Injection wipeDisk(FaultTarget target) {
        target.probe().writeCheckpoint();
        target.supervisor().killNode(target.getNodeId());
        target.getCluster().wipeData(target.getNodeId());
        String marker = target.deleteMarkerAtRandom();
        target.supervisor().startNode(target.getNodeId());
        return Injection.createHit("data directory deleted" + marker);
    }

    /** See {@link DiskControl#delayDisks}. It misses if a node has written nothing through the calls that the agent delays. */
    static Injection delayDisks(FaultTarget target, List<Integer> nodeIds, Duration delay, Duration duration)
            throws IOException {
        long delayedCount = new DiskControl(target.getCluster().getDirectory()).delayDisks(nodeIds, delay, duration);
        return delayedCount == 0
                ? Injection.createMiss("a node made no call that the agent delays")
                : Injection.createHit("writes of nodes %s delayed by %s ms for %s ms"
                        .formatted(nodeIds, delay.toMillis(), duration.toMillis()));
    }

    /** Returns a copy of the running node's data directory. */
    static Path createSnapshot(FaultTarget target) throws IOException {
        Path snapshotDirectory = target.getDataDirectory().resolveSibling("snapshot");
        target.getCluster().pauseNode(target.getNodeId());
        try {
            DataFiles.createSnapshot(target.getDataDirectory(), snapshotDirectory);
        } finally {
            target.getCluster().resumeNode(target.getNodeId());
        }
        return snapshotDirectory;
    }

    static Injection restoreOldDisk(FaultTarget target, boolean deletesMarker) throws IOException {
        Path snapshotDirectory = createSnapshot(target);
        // The node must vote and acknowledge writes that the snapshot lacks.
        target.probe().waitUntilRecovered();
        String age = target.holdFault();
        boolean isCheckpointed = target.random().nextBoolean();
        if (isCheckpointed) {
            target.probe().writeCheckpoint();
        }
        target.supervisor().killNode(target.getNodeId());
        Directories.deleteTree(target.getDataDirectory());
        Files.move(snapshotDirectory, target.getDataDirectory());
        if (deletesMarker) {
            target.getCluster().deleteMarker(target.getNodeId());
        }
        target.supervisor().startNode(target.getNodeId());
        return Injection.createHit(
                "snapshot restored after serving " + age + (isCheckpointed ? " and a checkpoint" : ""));
    }

    static Injection flipStateBits(FaultTarget target) throws IOException {
        target.probe().writeCheckpoint();
        target.supervisor().killNode(target.getNodeId());
        // Only an owner looks records up.
        List<Integer> partitions = target.probe().getPreferredPartitions(target.getNodeId());
        boolean damagesRecords = target.random().nextBoolean() && !partitions.isEmpty();
        int partition = damagesRecords ? target.chooseElement(partitions) : 0;
        Pattern recordFile = Pattern.compile("partition-%s/store-\\d+/(segment|index)-[\\w-]+".formatted(partition));
        List<Path> files =
                DataFiles.findStateFiles(target.getDataDirectory(), damagesRecords ? recordFile : FILE_READ_AT_START);
        if (files.isEmpty()) {
            target.supervisor().startNode(target.getNodeId());
            return Injection.createMiss("the node has no checkpoint yet");
        }
        Path file = target.chooseElement(files);
        String name = target.getDataDirectory().relativize(file).toString();
        try (FileChannel channel = DataFiles.openForEditing(file)) {
            if (damagesRecords) {
                return Injection.createHit(name + ", " + damageRecordFile(target, file, channel));
            }
            DataFiles.flipBit(channel, target.random().nextLong(channel.size() * Byte.SIZE));
        }
        target.supervisor().startNode(target.getNodeId());
        return Injection.createHit(name + ", 1 bit");
    }

    /**
     * Lets the node serve as an owner without a scrub, so that lookups read the damage. If none does, the scrub must find it
     * after a restart. Either way the node must replace the file.
     */
    private static String damageRecordFile(FaultTarget target, Path file, FileChannel channel) throws IOException {
        NodeSupervisor supervisor = target.supervisor();
        long blockCount = Math.clamp(channel.size() * Byte.SIZE / BLOCK_BITS, 1, MAX_DAMAGED_BLOCK_COUNT);
        long blockBits = Math.min(BLOCK_BITS, channel.size() * Byte.SIZE);
        long[] bitIndexes = LongStream.range(0, blockCount)
                .map(block -> block * BLOCK_BITS + target.random().nextLong(blockBits))
                .toArray();
        for (long bitIndex : bitIndexes) {
            DataFiles.flipBit(channel, bitIndex);
        }
        // The open channel keeps the inode from being reused by a new file of the same name.
        Optional<Object> damagedFileKey = findFileKey(file);
        BooleanSupplier isReplaced = () -> !findFileKey(file).equals(damagedFileKey);
        boolean needsScrub = !serveWithoutScrub(target, isReplaced);
        if (needsScrub) {
            supervisor.stopNode(target.getNodeId());
            supervisor.startNode(target.getNodeId());
        }
        Duration timeout = target.probe()
                .getRecoveryTimeout()
                .plusSeconds(2 * Directories.getTreeBytes(target.getDataDirectory()) / MIN_SCRUB_BYTES_PER_SECOND);
        if (!supervisor.superviseUntil(timeout, isReplaced)) {
            throw new IllegalStateException(
                    "the damaged file %s has not been replaced after %s s".formatted(file, timeout.toSeconds()));
        }
        return "%s bits, file replaced %s the scrub".formatted(bitIndexes.length, needsScrub ? "with" : "without");
    }

    /** Starts the node, and returns whether it has replaced the file. Its next start has the scrub again. */
    private static boolean serveWithoutScrub(FaultTarget target, BooleanSupplier isReplaced) {
        target.getCluster().setNodeSetting(target.getNodeId(), SCRUB_INTERVAL_KEY, "0ms");
        try {
            target.supervisor().startNode(target.getNodeId());
            target.probe().waitUntilRecovered();
            if (!isReplaced.getAsBoolean()) {
                target.probe().waitForOwnership(target.getNodeId());
            }
            return target.supervisor().superviseUntil(DAMAGED_SERVICE_TIME, isReplaced);
        } finally {
            target.getCluster().setNodeSetting(target.getNodeId(), SCRUB_INTERVAL_KEY, SCRUB_INTERVAL);
        }
    }

    private static Optional<Object> findFileKey(Path file) {
        try {
            return Optional.of(
                    Files.readAttributes(file, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
