package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The root of a partition's durable state. Replacing this file commits a checkpoint, a merge or a transfer.
 *
 * @param storeNumber names the directory that holds all other files
 * @param sequence rises with each checkpoint, and is at least that of every window segment so far
 */
public record Manifest(
        int partition,
        long storeNumber,
        long sequence,
        List<WindowSegment> windowSegments,
        HistoryState history,
        @Nullable StoredCheckpoint checkpoint,
        PurgeState purge) {
    public static final String FILE_NAME = "manifest";

    /** Covers every file that the manifest refers to. {@link V010Migration} reads version 1. */
    private static final int FORMAT_VERSION = 2;

    private static final int V010_FORMAT_VERSION = 1;

    public record WindowSegment(long sequence, long expiryTime, long byteCount) {
        private static final String FILE_PREFIX = "window-";

        public static String formatFileName(long sequence) {
            return FILE_PREFIX + sequence;
        }

        static boolean isFileName(String name) {
            return name.startsWith(FILE_PREFIX);
        }

        String getFileName() {
            return formatFileName(sequence);
        }
    }

    static Manifest createEmpty(int partition, HistoryState history) {
        return new Manifest(partition, 1, 0, List.of(), history, null, PurgeState.NONE);
    }

    public Manifest withStoreNumber(long number) {
        return new Manifest(partition, number, sequence, windowSegments, history, checkpoint, purge);
    }

    Manifest withHistory(HistoryState next) {
        return new Manifest(partition, storeNumber, sequence, windowSegments, next, checkpoint, purge);
    }

    Manifest withPurge(PurgeState next) {
        return new Manifest(partition, storeNumber, sequence, windowSegments, history, checkpoint, next);
    }

    /** Returns the time at which the window segments that the running purge waits for have expired, or 0 if there are none. */
    long computePurgeWindowTime() {
        return windowSegments.stream()
                .filter(segment -> segment.sequence <= purge.windowSequence())
                .mapToLong(WindowSegment::expiryTime)
                .max()
                .orElse(0);
    }

    /** Returns the log index of the checkpoint, or -1 if there is none. */
    long getIndex() {
        return checkpoint == null ? -1 : checkpoint.point().index();
    }

    /**
     * Returns the committed length of each file in the store directory by name. A file may be longer. The segments of events
     * follow the other records, oldest first, so that a {@link CatchUpBase} can use the first files of a copy.
     */
    Map<String, Long> listFiles() {
        SequencedMap<String, Long> files = new LinkedHashMap<>(new TreeMap<>(history.listFiles()));
        history.segments().segments().stream()
                .filter(segment -> segment.kind() == SegmentKind.EVENTS
                        && files.containsKey(segment.file().getName()))
                .forEach(segment ->
                        files.putLast(segment.file().getName(), segment.file().getCommittedBytes()));
        windowSegments.forEach(segment -> files.put(segment.getFileName(), segment.byteCount));
        return files;
    }

    /** Throws, without reading any content, if a file is missing from {@code directory} or too short. */
    void requireFiles(Path directory) throws IOException {
        for (Map.Entry<String, Long> file : listFiles().entrySet()) {
            Path path = directory.resolve(file.getKey());
            if (!Files.isRegularFile(path) || Files.size(path) < file.getValue()) {
                throw new DamagedStoreException(
                        "%s is missing or has less than %s bytes".formatted(path, file.getValue()));
            }
        }
    }

    /** Replaces the manifest in {@code directory} atomically and durably. */
    void writeTo(Path directory, Pacer pacer) throws IOException {
        var out = new ByteWriter().writeInt(FORMAT_VERSION).writeVarLong(partition);
        out.writeVarLong(storeNumber).writeVarLong(sequence);
        out.writeList(
                windowSegments,
                (segment, _) -> out.writeVarLong(segment.sequence)
                        .writeLong(segment.expiryTime)
                        .writeVarLong(segment.byteCount));
        history.write(out);
        out.writeBoolean(checkpoint != null);
        if (checkpoint != null) {
            checkpoint.write(out);
        }
        // Only a partition at feature level 3 has had a purge.
        if (!purge.equals(PurgeState.NONE)) {
            purge.write(out);
        }
        Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
        ChunkFile.writeChunks(temporaryPath, List.of(out.toByteArray()), pacer);
        Directories.renameDurably(temporaryPath, directory.resolve(FILE_NAME));
    }

    /** Returns whether release 0.1.0 wrote the manifest in {@code directory}. */
    static boolean isV010Format(Path directory) throws IOException {
        return isV010Format(readContent(directory));
    }

    /** Returns the verified bytes of the manifest in {@code directory}, of any format version. */
    public static ByteReader readContent(Path directory) throws IOException {
        var content = new ByteWriter();
        ChunkFile.readChunks(directory.resolve(FILE_NAME), content::writeBytes);
        return new ByteReader(content.getArray(), 0, content.getSize());
    }

    /** An unknown version or another partition's manifest is an error but not damage, so nothing is reset. */
    static Manifest readFrom(Path directory, int expectedPartition) throws IOException {
        return decode(readContent(directory), directory.resolve(FILE_NAME).toString(), expectedPartition);
    }

    /** Returns the checkpoint in the {@code content} of the manifest at {@code location}, or null if it is of release 0.1.0. */
    public static @Nullable StoredCheckpoint decodeCheckpoint(byte[] content, String location, int partition)
            throws IOException {
        return isV010Format(new ByteReader(content))
                ? null
                : decode(new ByteReader(content), location, partition).checkpoint;
    }

    private static boolean isV010Format(ByteReader in) {
        return in.getRemaining() >= Integer.BYTES && in.readInt() == V010_FORMAT_VERSION;
    }

    private static Manifest decode(ByteReader in, String path, int expectedPartition) throws IOException {
        try {
            int version = in.readInt();
            if (version != FORMAT_VERSION) {
                throw new IOException("%s has format version %s; this release reads 1 to %s"
                        .formatted(path, version, FORMAT_VERSION));
            }
            int partition = in.readVarInt();
            if (partition != expectedPartition) {
                throw new IOException("%s has partition=%s, expected %s".formatted(path, partition, expectedPartition));
            }
            var manifest = new Manifest(
                    partition,
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readList(_ -> new WindowSegment(in.readVarLong(), in.readLong(), in.readVarLong())),
                    HistoryState.read(in),
                    in.readBoolean() ? StoredCheckpoint.read(in) : null,
                    in.hasRemaining() ? PurgeState.read(in) : PurgeState.NONE);
            in.requireEnd();
            return manifest;
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException("%s is malformed: %s".formatted(path, cause.getMessage()), cause);
        }
    }
}
