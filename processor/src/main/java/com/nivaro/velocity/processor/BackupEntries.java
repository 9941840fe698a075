package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.processor.packing.EntryUnpacker;
import com.nivaro.velocity.processor.state.ArchiveProgress;
import com.nivaro.velocity.processor.state.Erasures;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.processor.state.RestoreGuard;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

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

    /** The last index at which a cut of an archive has each kind of command, like the steps of a backup. */
    public record Bounds(long trimIndex, long deliveryIndex, long writeIndex, long bindingIndex) {
        /** Returns the step after which a backup would have recorded the entry, or null if all its commands are kept. */
        @Nullable
        BackupStep findCompletedStep(long index) {
            if (index <= trimIndex) {
                return null;
            }
            if (index <= deliveryIndex) {
                return BackupStep.BEGIN;
            }
            return index <= writeIndex ? BackupStep.END_DELIVERIES : BackupStep.END_WRITES;
        }
    }

    /** Applies the recorded entries of one partition to the state of its checkpoint, and then those of an archive. */
    public static final class Replay {
        private final PartitionState state;
        private final @Nullable Bounds bounds;
        private final EntryUnpacker unpacker = new EntryUnpacker();
        private long lastIndex;

        /** No write up to this offset is omitted. */
        private long keptOffset;

        public Replay(PartitionState state, long checkpointIndex) {
            this(state, checkpointIndex, null);
        }

        /** {@code bounds} replace the steps of the backup, unless they are null. All its entries must precede them. */
        public Replay(PartitionState state, long checkpointIndex, @Nullable Bounds bounds) {
            this.state = state;
            this.bounds = bounds;
            lastIndex = checkpointIndex;
            keptOffset = state.getOffset();
        }

        /** Returns the index of the last applied entry, or else that of the checkpoint. */
        public long getLastIndex() {
            return lastIndex;
        }

        /** Applies those commands of {@code chunk} that belong to the backup and follow the checkpoint. */
        public void replayChunk(byte[] chunk) {
            ByteReader reader = FormatVersions.readVersion(new ByteReader(chunk), VERSION, "backup entries");
            while (reader.hasRemaining()) {
                BackupStep completedStep = BackupStep.read(reader);
                replayEntry(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readSizedBytes(),
                        bounds == null ? completedStep : null);
            }
        }

        /** Applies those {@code entries} of a {@code LogPage} that follow the applied ones and are within the bounds. */
        public void replayArchivedEntries(byte[] entries) {
            Bounds cut = Objects.requireNonNull(bounds);
            ByteReader reader = new ByteReader(entries);
            while (reader.hasRemaining()) {
                long index = reader.readVarLong();
                long epoch = reader.readVarLong();
                byte[] entry = reader.readSizedBytes();
                if (index <= cut.bindingIndex) {
                    replayEntry(index, epoch, entry, cut.findCompletedStep(index));
                }
            }
        }

        private void replayEntry(long index, long epoch, byte[] entry, @Nullable BackupStep completedStep) {
            if (index <= lastIndex) {
                return;
            }
            ByteReader commands = openEntry(entry, unpacker);
            if (completedStep == null) {
                state.applyEntry(epoch, commands.getArray(), commands.getOffset(), null);
            } else {
                state.applyEntry(epoch, filterCommands(commands, completedStep), 0, null);
            }
            lastIndex = index;
            if (completedStep == null || completedStep.compareTo(BackupStep.END_WRITES) < 0) {
                keptOffset = state.getOffset();
            }
        }

        /** Erases the keys of those {@code tombstones} that are new, also in streams that the partition does not have yet. */
        public void applyErasures(List<Tombstone> tombstones) {
            List<String> streamNames = Erasures.listStreamNames(state.getSchema());
            for (Tombstone recorded : tombstones) {
                Tombstone tombstone = recorded.resolveStream(streamNames);
                if (!state.getTombstones().contains(tombstone)) {
                    ByteWriter entry = new ByteWriter().writeLong(state.getLogTime());
                    byte[] body = tombstone.write(new ByteWriter()).toByteArray();
                    CommandType.ERASE.writeCommand(body, 0, body.length, entry);
                    state.applyEntry(state.getEpoch(), entry.toByteArray(), 0, null);
                }
            }
        }

        /** Like {@link #markRestored(UUID, long, long, long)}, without a fence. */
        public void markRestored(UUID backupClusterId, long lostSinceMillis) {
            markRestored(backupClusterId, lostSinceMillis, 0, 0);
        }

        /**
         * Starts the timeline of the new cluster, which refuses decisions until the loss of the writes since {@code
         * lostSinceMillis} is accepted. It continues the archive {@code archiveId}, unless {@code fenceSequence} is 0.
         */
        public void markRestored(UUID backupClusterId, long lostSinceMillis, long archiveId, long fenceSequence) {
            ByteWriter entry = new ByteWriter().writeLong(state.getLogTime());
            RestoreGuard.writeRestoreCommand(lostSinceMillis, entry);
            PartitionLineage.writeForkCommand(CommandType.FORK_CLUSTER, backupClusterId, keptOffset, entry);
            if (fenceSequence != 0) {
                ArchiveProgress.writeFencedRestoreCommand(archiveId, fenceSequence, entry);
            }
            state.applyEntry(state.getEpoch(), entry.toByteArray(), 0, null);
        }
    }

    /** Receives the erasures of entries, and the schemas that name their streams. */
    public interface ErasureVisitor {
        void visitErasure(Tombstone tombstone);

        void visitSchema(SchemaSource source);
    }

    /** Passes each erasure and schema in a recorded {@code chunk} to {@code visitor}. */
    public static void visitErasures(byte[] chunk, ErasureVisitor visitor) {
        visitErasures(FormatVersions.readVersion(new ByteReader(chunk), VERSION, "backup entries"), true, visitor);
    }

    /** The same for the {@code entries} of a {@code LogPage}. */
    public static void visitArchivedErasures(byte[] entries, ErasureVisitor visitor) {
        visitErasures(new ByteReader(entries), false, visitor);
    }

    private static void visitErasures(ByteReader entries, boolean hasSteps, ErasureVisitor visitor) {
        EntryUnpacker unpacker = new EntryUnpacker();
        while (entries.hasRemaining()) {
            entries.skipBytes(hasSteps ? 1 : 0);
            entries.readVarLong();
            entries.readVarLong();
            ByteReader entry = openEntry(entries.readSizedBytes(), unpacker);
            for (entry.readLong(); entry.hasRemaining(); ) {
                CommandType type = CommandType.read(entry);
                int length = entry.readVarInt();
                int start = entry.skipBytes(length);
                if (type == CommandType.ERASE) {
                    visitor.visitErasure(Tombstone.read(new ByteReader(entry.getArray(), start, length)));
                } else if (type == CommandType.SCHEMA) {
                    ByteReader command = new ByteReader(entry.getArray(), start, length);
                    command.readVarLong();
                    visitor.visitSchema(SchemaSource.read(command));
                }
            }
        }
    }

    private static ByteReader openEntry(byte[] entry, EntryUnpacker unpacker) {
        if (!EntryUnpacker.isPacked(entry, 0)) {
            return new ByteReader(entry);
        }
        int offset = unpacker.unpackEntry(entry, 0);
        return new ByteReader(unpacker.getArray(), offset, unpacker.getArray().length - offset);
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
