package com.nivaro.velocity.storage.wal;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mapped file in tmpfs that remembers how far the disk had been written. It survives a process restart but not a
 * reboot, and is not part of a copy of the data directory, so it exposes a disk that was replaced by an older one.
 *
 * <p>It is trusted only in tmpfs, and only with the boot id and the inode with which it was created: a marker that was
 * restored together with the data would vouch for an old disk. Every field is updated by one aligned store, so a kill at any instant leaves a consistent file.
 */
public final class MarkerFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);

    private static final long FORMAT_VERSION = 2;
    private static final long NO_RUN = 0;
    private static final int VERSION_OFFSET = 0;
    private static final int RUN_OFFSET = 8;
    private static final int STARTING_RUN_OFFSET = 16;
    private static final int SEQUENCE_OFFSET = 24;
    private static final int ORIGIN_OFFSET = 32;
    private static final int STATES_OFFSET = 64;
    private static final int FILE_BYTES = STATES_OFFSET + (ClusterLayout.METADATA_PARTITION + 1) * Integer.BYTES;

    /** A marker without a log has no run, and keeps the offset and the length of a lock in that field. */
    private static final int LOCK_LOCATION_OFFSET = RUN_OFFSET;

    /** The versions of a lock alternate between two slots, which replace the states of the data partitions. */
    private static final int LOCK_SLOT_BYTES = ClusterLayout.METADATA_PARTITION * Integer.BYTES / 2;

    /** A partition's state is this, or the peer of a suspended replica, or {@code NO_NODE}. */
    private static final int VERIFIED = -1;

    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private final MemorySegment memory;

    private MarkerFile(MemorySegment memory) {
        this.memory = memory;
    }

    /** Returns the path of a node's marker. Deleting it while the node is stopped has the effect of a reboot. */
    public static Path getPath(UUID clusterId, int nodeId) {
        return Path.of("/dev/shm", "velocity-%s-%s.marker".formatted(clusterId, nodeId));
    }

    /** Replaces the marker of a log that is not open by one which vouches for {@code partitions}. */
    public static void createVerified(Path path, List<Integer> partitions) throws IOException {
        Files.deleteIfExists(path);
        MarkerFile marker = open(path);
        partitions.forEach(partition -> marker.setVerified(partition, true));
    }

    /** Returns whether the marker of a log that is not open exists and vouches for {@code partition}. */
    public static boolean hasVerifiedPartition(Path path, int partition) throws IOException {
        return Files.isWritable(path) && open(path).isVerified(partition);
    }

    /** Truncates an existing marker. It then shows that the node has run, and vouches for no disk. */
    public static void clearContent(Path path) throws IOException {
        if (Files.exists(path)) {
            FileChannel.open(
                            path,
                            StandardOpenOption.WRITE,
                            StandardOpenOption.TRUNCATE_EXISTING,
                            LinkOption.NOFOLLOW_LINKS)
                    .close();
        }
    }

    /** Returns whether no log has opened the marker since {@link #clearContent}. */
    public static boolean isCleared(Path path) {
        return Files.exists(path) && path.toFile().length() == 0;
    }

    /** Returns what was last passed to {@link #storeLock}, or no bytes. */
    public byte[] readLock() {
        long location = memory.get(JAVA_LONG, LOCK_LOCATION_OFFSET);
        return memory.asSlice(location >> Integer.SIZE, location & 0xFFFF_FFFFL).toArray(JAVA_BYTE);
    }

    /** Atomically replaces the lock of a restored node. No log may use this marker. */
    public void storeLock(byte[] lock) {
        boolean usesFirstSlot = memory.get(JAVA_LONG, LOCK_LOCATION_OFFSET) >> Integer.SIZE == STATES_OFFSET;
        long offset = usesFirstSlot ? STATES_OFFSET + LOCK_SLOT_BYTES : STATES_OFFSET;
        memory.asSlice(offset, LOCK_SLOT_BYTES).copyFrom(MemorySegment.ofArray(lock));
        VarHandle.fullFence();
        storeLong(LOCK_LOCATION_OFFSET, offset << Integer.SIZE | lock.length);
    }

    /** Creates the file if it is missing. If it cannot be used, the marker is only in this process's memory. */
    public static MarkerFile open(Path path) throws IOException {
        return open(path, BOOT_ID_FILE);
    }

    static MarkerFile open(Path path, Path bootIdFile) throws IOException {
        Path existingPath = Files.exists(path) ? path : path.toAbsolutePath().resolveSibling(".");
        if (!Files.isWritable(existingPath) || !Files.isReadable(bootIdFile) || !isInTmpfs(existingPath)) {
            LOGGER.warn(
                    "{} needs a writable tmpfs and {}: after each crash this node needs both other zones to rejoin",
                    path,
                    bootIdFile);
            return new MarkerFile(Arena.ofAuto().allocate(FILE_BYTES, Long.BYTES));
        }
        try (FileChannel channel = FileChannel.open(
                path,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS)) {
            if (channel.size() != FILE_BYTES) {
                // Written rather than extended, so that a full tmpfs fails here and not at a later store.
                DirectFiles.writeFully(channel.truncate(0), ByteBuffer.allocate(FILE_BYTES), 0);
            }
            MemorySegment memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, Arena.ofAuto());
            MarkerFile marker = new MarkerFile(memory);
            MemorySegment origin = MemorySegment.ofArray(computeOrigin(path, bootIdFile));
            MemorySegment storedOrigin = memory.asSlice(ORIGIN_OFFSET, STATES_OFFSET - ORIGIN_OFFSET);
            if (memory.get(JAVA_LONG, VERSION_OFFSET) != FORMAT_VERSION || storedOrigin.mismatch(origin) != -1) {
                marker.storeLong(VERSION_OFFSET, 0);
                memory.fill((byte) 0);
                storedOrigin.copyFrom(origin);
                VarHandle.fullFence();
                marker.storeLong(VERSION_OFFSET, FORMAT_VERSION);
            }
            return marker;
        }
    }

    private static byte[] computeOrigin(Path path, Path bootIdFile) throws IOException {
        return Hashes.computeSha256(new ByteWriter()
                .writeBytes(Files.readAllBytes(bootIdFile))
                .writeLong((long) Files.getAttribute(path, "unix:dev"))
                .writeLong((long) Files.getAttribute(path, "unix:ino"))
                .toByteArray());
    }

    /** Compares device numbers, because {@code Files.getFileStore} goes by path, which a later mount can cover. */
    private static boolean isInTmpfs(Path path) throws IOException {
        long device = (long) Files.getAttribute(path, "unix:dev");
        String majorAndMinor = (device >> 8 & 0xFFF) + ":" + ((device & 0xFF) | (device >> 12 & 0xFFFFFF00L));
        return Files.readAllLines(Path.of("/proc/self/mountinfo"), StandardCharsets.ISO_8859_1).stream()
                .anyMatch(mount -> mount.split(" ", -1)[2].equals(majorAndMinor) && mount.contains(" - tmpfs "));
    }

    /** Returns whether a disk whose last group has this run and sequence lacks a write that was reported durable. */
    boolean isAheadOf(long diskRunId, long diskSequence) {
        long runId = memory.get(JAVA_LONG, RUN_OFFSET);
        if (runId == NO_RUN || diskRunId == memory.get(JAVA_LONG, STARTING_RUN_OFFSET)) {
            return false;
        }
        return diskRunId != runId || diskSequence < memory.get(JAVA_LONG, SEQUENCE_OFFSET);
    }

    /** Announces a run before its first group is written, so that a kill before {@link #confirmRun} is harmless. */
    void announceRun(long runId) {
        storeLong(STARTING_RUN_OFFSET, runId);
    }

    void confirmRun(long runId) {
        storeLong(RUN_OFFSET, runId);
        storeLong(STARTING_RUN_OFFSET, NO_RUN);
    }

    void setDurableSequence(long sequence) {
        storeLong(SEQUENCE_OFFSET, sequence);
    }

    boolean isVerified(int partition) {
        return memory.get(JAVA_INT, getStateOffset(partition)) == VERIFIED;
    }

    /** Returns what was passed to {@link #setSuspended}, or {@code NO_NODE}. */
    int getSuspensionPeerId(int partition) {
        return isVerified(partition) ? NodeAddress.NO_NODE : memory.get(JAVA_INT, getStateOffset(partition));
    }

    void setVerified(int partition, boolean verified) {
        storeState(partition, verified ? VERIFIED : NodeAddress.NO_NODE);
    }

    void setSuspended(int partition, int peerId) {
        storeState(partition, peerId);
    }

    private static long getStateOffset(int partition) {
        return STATES_OFFSET + (long) partition * Integer.BYTES;
    }

    private void storeState(int partition, int state) {
        memory.set(JAVA_INT, getStateOffset(partition), state);
        VarHandle.fullFence();
    }

    private void storeLong(int offset, long value) {
        memory.set(JAVA_LONG, offset, value);
        VarHandle.fullFence();
    }
}
