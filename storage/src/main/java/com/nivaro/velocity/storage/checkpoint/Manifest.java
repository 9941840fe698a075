package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root of a partition's durable state. Replacing this file commits a checkpoint or a transfer.
 *
 * @param storeNumber names the directory that holds all other files
 * @param sequence the number of checkpoints so far; each one names its files after it
 * @param recordSequence the sequence of the last checkpoint that had records, or 0
 * @param purgeTime the log time at which a {@link StorePurge} is due; the file omits {@link RecordExpiry#NEVER}
 */
record Manifest(
        int partition,
        long storeNumber,
        long sequence,
        long recordSequence,
        List<WindowSegment> windowSegments,
        List<FilterStage> filterStages,
        @Nullable StoredCheckpoint checkpoint,
        long purgeTime) {
    static final String FILE_NAME = "manifest";

    /** Covers every file that the manifest refers to. */
    private static final int FORMAT_VERSION = 1;

    record WindowSegment(long sequence, long expiryTime) {
        String getFileName() {
            return "window-" + sequence;
        }
    }

    static Manifest createEmpty(int partition) {
        return new Manifest(partition, 1, 0, 0, List.of(), List.of(), null, RecordExpiry.NEVER);
    }

    Manifest withStoreNumber(long number) {
        return new Manifest(
                partition, number, sequence, recordSequence, windowSegments, filterStages, checkpoint, purgeTime);
    }

    String getStoreName() {
        return "store-" + storeNumber;
    }

    /** Returns the log index of the checkpoint, or -1 if there is none. */
    long getIndex() {
        return checkpoint == null ? -1 : checkpoint.point().index();
    }

    /** Returns the names of the window and filter files in the store directory. */
    List<String> listFileNames() {
        List<String> names = new ArrayList<>();
        windowSegments.forEach(segment -> names.add(segment.getFileName()));
        for (int i = 0; i < filterStages.size(); i++) {
            names.addAll(filterStages.get(i).listFileNames(i));
        }
        return names;
    }

    /** Replaces the manifest in {@code directory} atomically and durably. */
    void writeTo(Path directory, Pacer pacer) throws IOException {
        var out = new ByteWriter().writeInt(FORMAT_VERSION).writeVarLong(partition);
        out.writeVarLong(storeNumber).writeVarLong(sequence).writeVarLong(recordSequence);
        out.writeList(
                windowSegments,
                (segment, _) -> out.writeVarLong(segment.sequence).writeLong(segment.expiryTime));
        out.writeList(filterStages, FilterStage::writeTo);
        out.writeBoolean(checkpoint != null);
        if (checkpoint != null) {
            RecoveryPoint point = checkpoint.point();
            out.writeVarLong(point.index()).writeVarLong(point.epoch()).writeSizedBytes(point.configuration());
            out.writeSizedBytes(checkpoint.metadata());
        }
        if (purgeTime != RecordExpiry.NEVER) {
            out.writeLong(purgeTime);
        }
        Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
        ChunkFile.writeChunks(temporaryPath, List.of(out.toByteArray()), pacer);
        Directories.renameDurably(temporaryPath, directory.resolve(FILE_NAME));
    }

    /** An unknown version or another partition's manifest is an error but not damage, so nothing is reset. */
    static Manifest readFrom(Path directory, int expectedPartition) throws IOException {
        Path path = directory.resolve(FILE_NAME);
        var content = new ByteWriter();
        ChunkFile.readChunks(path, content::writeBytes);
        var in = new ByteReader(content.getArray(), 0, content.getSize());
        try {
            int version = in.readInt();
            if (version != FORMAT_VERSION) {
                throw new IOException(
                        "%s has format version %s; this release reads %s".formatted(path, version, FORMAT_VERSION));
            }
            int partition = in.readVarInt();
            if (partition != expectedPartition) {
                throw new IOException("%s has partition=%s, expected %s".formatted(path, partition, expectedPartition));
            }
            var manifest = new Manifest(
                    partition,
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readList(_ -> new WindowSegment(in.readVarLong(), in.readLong())),
                    in.readList(FilterStage::readFrom),
                    in.readBoolean() ? readCheckpoint(in) : null,
                    in.hasRemaining() ? in.readLong() : RecordExpiry.NEVER);
            in.requireEnd();
            return manifest;
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException("%s is malformed: %s".formatted(path, cause.getMessage()), cause);
        }
    }

    private static StoredCheckpoint readCheckpoint(ByteReader in) {
        var point = new RecoveryPoint(in.readVarLong(), in.readVarLong(), in.readSizedBytes());
        return new StoredCheckpoint(point, in.readSizedBytes());
    }
}
