package com.nivaro.velocity.storage.wal;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mapped file in tmpfs that remembers how far the disk had been written. It survives a process restart but not a
 * reboot, and is not part of a copy of the data directory, so it exposes a disk that was replaced by an older one.
 *
 * <p>Every field is updated by one aligned store, so a kill at any instant leaves a consistent file.
 */
public final class MarkerFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);

    private static final long FORMAT_VERSION = 1;
    private static final long NO_RUN = 0;
    private static final int VERSION_OFFSET = 0;
    private static final int RUN_OFFSET = 8;
    private static final int STARTING_RUN_OFFSET = 16;
    private static final int SEQUENCE_OFFSET = 24;
    private static final long VERIFIED_FLAGS_OFFSET = 64;
    private static final int FILE_BYTES = (int) VERIFIED_FLAGS_OFFSET + ClusterLayout.METADATA_PARTITION + 1;

    private final MemorySegment memory;

    private MarkerFile(MemorySegment memory) {
        this.memory = memory;
    }

    /** Returns the path of a node's marker. Deleting it while the node is stopped has the effect of a reboot. */
    public static Path getPath(UUID clusterId, int nodeId) {
        return Path.of("/dev/shm", "velocity-%s-%d.marker".formatted(clusterId, nodeId));
    }

    static MarkerFile open(Path path) throws IOException {
        if (!Files.exists(path) && !Files.isWritable(path.toAbsolutePath().resolveSibling("."))) {
            LOGGER.warn("cannot create {}: after each restart this node needs both other zones to rejoin", path);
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
            if (memory.get(JAVA_LONG, VERSION_OFFSET) != FORMAT_VERSION) {
                memory.fill((byte) 0);
            }
            MarkerFile marker = new MarkerFile(memory);
            marker.storeLong(VERSION_OFFSET, FORMAT_VERSION);
            return marker;
        }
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
        return memory.get(JAVA_BYTE, VERIFIED_FLAGS_OFFSET + partition) == 1;
    }

    void setVerified(int partition, boolean verified) {
        memory.set(JAVA_BYTE, VERIFIED_FLAGS_OFFSET + partition, (byte) (verified ? 1 : 0));
        VarHandle.fullFence();
    }

    private void storeLong(int offset, long value) {
        memory.set(JAVA_LONG, offset, value);
        VarHandle.fullFence();
    }
}
