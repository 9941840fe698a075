package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.processor.state.RestoreGuard;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupStep;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The log entries that a backup records after a partition's checkpoint. A chunk is a {@code u8} version and, for each
 * entry, the {@code u8} code of the last completed step, the {@code var} index, the {@code var} epoch and the sized entry.
 */
public final class BackupEntries {
    private static final int VERSION = 1;
    private static final int CHUNK_BYTES = 64 << 10;

    private final List<byte[]> chunks = new ArrayList<>();
    private final ByteWriter openChunk = new ByteWriter().writeByte(VERSION);
    private long chunkBytes;

    /** Copies the entry that fills {@code payload} from {@code offset}. */
    public void addEntry(BackupStep completedStep, long index, long epoch, byte[] payload, int offset) {
        int length = payload.length - offset;
        openChunk.writeByte(completedStep.getCode()).writeVarLong(index).writeVarLong(epoch);
        openChunk.writeVarLong(length).writeBytes(payload, offset, length);
        if (openChunk.getSize() >= CHUNK_BYTES) {
            closeChunk();
        }
    }

    public long getSizeBytes() {
        return chunkBytes + openChunk.getSize();
    }

    public List<byte[]> listChunks() {
        closeChunk();
        return List.copyOf(chunks);
    }

    /** Applies the recorded entries of one partition to the state of its checkpoint. */
    public static final class Replay {
        private final PartitionState state;
        private final long checkpointIndex;

        /** No write up to this offset is omitted. */
        private long keptOffset;

        public Replay(PartitionState state, long checkpointIndex) {
            this.state = state;
            this.checkpointIndex = checkpointIndex;
            keptOffset = state.getOffset();
        }

        /** Applies those commands of {@code chunk} that belong to the backup and follow the checkpoint. */
        public void replayChunk(byte[] chunk) {
            ByteReader reader = FormatVersions.readVersion(new ByteReader(chunk), VERSION, "backup entries");
            while (reader.hasRemaining()) {
                BackupStep completedStep = BackupStep.read(reader);
                long index = reader.readVarLong();
                long epoch = reader.readVarLong();
                byte[] entry = reader.readSizedBytes();
                if (index > checkpointIndex) {
                    state.applyEntry(epoch, filterCommands(new ByteReader(entry), completedStep), 0, null);
                    keptOffset = completedStep.compareTo(BackupStep.END_WRITES) < 0 ? state.getOffset() : keptOffset;
                }
            }
        }

        /**
         * Starts the timeline of the new cluster, which refuses decisions until the loss of the writes since {@code
         * lostSinceMillis} is accepted.
         */
        public void markRestored(UUID backupClusterId, long lostSinceMillis) {
            ByteWriter entry = new ByteWriter().writeLong(state.getLogTime());
            RestoreGuard.writeRestoreCommand(lostSinceMillis, entry);
            PartitionLineage.writeForkCommand(CommandType.FORK_CLUSTER, backupClusterId, keptOffset, entry);
            state.applyEntry(state.getEpoch(), entry.toByteArray(), 0, null);
        }
    }

    /** An omitted command is replaced, so that the others keep the positions that clients were given. */
    private static byte[] filterCommands(ByteReader entry, BackupStep completedStep) {
        ByteWriter filtered = new ByteWriter().writeLong(entry.readLong());
        while (entry.hasRemaining()) {
            CommandType type = CommandType.read(entry);
            int length = entry.readVarInt();
            int start = entry.skipBytes(length);
            if (type.isInBackupAfter(completedStep)) {
                type.writeCommand(entry.getArray(), start, length, filtered);
            } else {
                CommandType.OMITTED.writeCommand(entry.getArray(), start, 0, filtered);
            }
        }
        return filtered.toByteArray();
    }

    private void closeChunk() {
        chunks.add(openChunk.toByteArray());
        chunkBytes += openChunk.getSize();
        openChunk.truncate(1);
    }
}
