package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A file that gets its name only when it is complete. Until then its chunks are in {@code NAME.partial/rows}, and {@code
 * NAME.partial/progress} records those that are durable, so that a later process can continue. Confined to one thread.
 *
 * <p>A record of the progress is an {@code i32} length, the content and its CRC-32C. The first has the job's
 * description. Each other has the {@code var} length of the rows, the writer's sized position, and the added chunks.
 */
public final class TableFile implements AutoCloseable {
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Path path;
    private final Path directory;
    private final TableFormat format;
    private final String description;
    private final FileChannel progress;
    private final FileChannel rows;
    private final List<TableFormat.PlacedChunk> chunks = new ArrayList<>();
    private byte @Nullable [] position;
    private int savedChunkCount;
    private long nextSaveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;

    /**
     * Starts the file, or continues an interrupted one. A complete file stays until this one replaces it.
     *
     * @param description of the source, the columns and the format
     * @param resumes whether to continue a partial file, and to refuse one with another description
     */
    public TableFile(Path path, TableFormat format, String description, boolean resumes) throws IOException {
        this.path = path;
        this.format = format;
        this.description = description;
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw new IllegalArgumentException(path + " is not a regular file");
        }

        if (!Files.isDirectory(path.toAbsolutePath().resolveSibling("."))) {
            throw new IllegalArgumentException("the directory of %s does not exist".formatted(path));
        }
        directory = Path.of(path + ".partial");
        if (!Directories.listChildren(PrivateFiles.createDirectories(directory)).isEmpty()
                && !Files.exists(directory.resolve("progress"))) {
            throw new IllegalArgumentException(directory + " has files of something else; move it");
        }
        progress = openFile("progress");
        try {
            if (progress.tryLock() == null) {
                throw new IllegalArgumentException("another process is writing " + path);
            }
            rows = openFile("rows");
            if (!resumes || !tryResume()) {
                Directories.deleteRecursively(getWorkDirectory());
                startFile();
            }
        } catch (IOException | RuntimeException failure) {
            progress.close();
            throw failure;
        }
    }

    /** Returns the description of the partial file for {@code path}, or null. This process must not have it open. */
    public static @Nullable String findDescription(Path path) throws IOException {
        Path file = Path.of(path + ".partial", "progress");
        ByteReader first = Files.isRegularFile(file) ? readRecord(new ByteReader(Files.readAllBytes(file))) : null;
        return first == null ? null : first.readString();
    }

    /** Returns a directory for other files of the job, which is deleted when the file is complete or starts anew. */
    public Path getWorkDirectory() {
        return directory.resolve("work");
    }

    /** Returns the position that came with the last chunk, or null if there has been none. */
    public byte @Nullable [] findPosition() {
        return position;
    }

    /** {@code nextPosition} tells a later process how to continue after this chunk. */
    public void appendChunk(TableFormat.Chunk chunk, byte[] nextPosition) throws IOException {
        if (chunk.summary().length > 0) {
            chunks.add(new TableFormat.PlacedChunk(rows.position(), chunk.summary()));
        }
        writeFully(rows, chunk.content());
        boolean isFirst = position == null;
        position = nextPosition;
        if (isFirst || System.nanoTime() - nextSaveNanos >= 0) {
            saveProgress();
        }
    }

    /** Gives the file its name, durably, and returns its size. */
    public long completeFile() throws IOException {
        writeFully(rows, format.encodeFooter(chunks));
        rows.force(true);
        Directories.renameDurably(directory.resolve("rows"), path.toAbsolutePath());
        deletePartialFiles();
        return rows.position();
    }

    /** Gives up the progress. */
    public void deletePartialFiles() throws IOException {
        Directories.deleteRecursively(directory);
    }

    @Override
    public void close() throws IOException {
        try (progress) {
            rows.close();
        }
    }

    private FileChannel openFile(String name) throws IOException {
        return FileChannel.open(
                PrivateFiles.createFileIfAbsent(directory.resolve(name)),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    /** Discards all chunks, and keeps the work directory. */
    public void startFile() throws IOException {
        chunks.clear();
        savedChunkCount = 0;
        position = null;
        progress.truncate(0).force(false);
        writeFully(rows.truncate(0), format.encodeHeader());
        appendRecord(new ByteWriter().writeString(description));
        Directories.syncPath(directory);
    }

    private boolean tryResume() throws IOException {
        // Closing another descriptor of the file would release its lock.
        var records = new ByteReader(Channels.newInputStream(progress).readAllBytes());
        ByteReader first = readRecord(records);
        if (first == null) {
            return false;
        }
        if (!first.readString().equals(description)) {
            throw new IllegalArgumentException(
                    "%s is of another source, schema or options; repeat that command, or give --overwrite to start anew"
                            .formatted(directory));
        }
        long rowBytes = format.encodeHeader().length;
        int validBytes = records.getOffset();
        for (ByteReader record = readRecord(records); record != null; record = readRecord(records)) {
            rowBytes = record.readVarLong();
            position = record.readSizedBytes();
            chunks.addAll(
                    record.readList(chunk -> new TableFormat.PlacedChunk(chunk.readVarLong(), chunk.readSizedBytes())));
            validBytes = records.getOffset();
        }
        if (position == null || rows.size() < rowBytes) {
            return false;
        }
        savedChunkCount = chunks.size();
        progress.truncate(validBytes).position(validBytes);
        rows.truncate(rowBytes).position(rowBytes);
        return true;
    }

    private void saveProgress() throws IOException {
        rows.force(false);
        appendRecord(new ByteWriter()
                .writeVarLong(rows.position())
                .writeSizedBytes(Objects.requireNonNull(position))
                .writeList(
                        chunks.subList(savedChunkCount, chunks.size()),
                        (chunk, record) ->
                                record.writeVarLong(chunk.fileOffset()).writeSizedBytes(chunk.summary())));
        savedChunkCount = chunks.size();
        nextSaveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
    }

    private void appendRecord(ByteWriter content) throws IOException {
        writeFully(
                progress,
                new ByteWriter()
                        .writeInt(content.getSize())
                        .writeBytes(content.toByteArray())
                        .writeInt(Hashes.computeCrc32c(content.getArray(), content.getSize()))
                        .toByteArray());
    }

    /** Returns null at the end, and at a record that a crash has torn. */
    private static @Nullable ByteReader readRecord(ByteReader records) {
        int length = records.getRemaining() < Integer.BYTES ? 0 : records.readInt();
        if (length <= 0 || length > records.getRemaining() - Integer.BYTES) {
            return null;
        }
        byte[] content = records.readBytes(length);
        return records.readInt() == Hashes.computeCrc32c(content, length) ? new ByteReader(content) : null;
    }

    private static void writeFully(FileChannel channel, byte[] bytes) throws IOException {
        Channels.newOutputStream(channel).write(bytes);
    }
}
