package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A range of the log, split into one temporary file per partition, because each object has entries of all of them. */
public final class LogDownload implements Closeable {
    private static final int THREAD_COUNT = 8;

    private final Path directory;
    private final Map<Integer, Long> lastIndexByPartition = new HashMap<>();
    private final Map<Integer, Integer> sectionCountByPartition = new HashMap<>();

    /** {@code directory} is created, and deleted by {@link #close}. */
    public LogDownload(Path directory) throws IOException {
        Directories.deleteRecursively(directory);
        this.directory = PrivateFiles.createDirectories(directory);
    }

    /** Throws if an object is missing or damaged, or if a partition's entries have a gap. */
    public void downloadObjects(ArchiveLog log, long firstSequence, long lastSequence, Set<Integer> partitions)
            throws IOException {
        for (long start = firstSequence; start <= lastSequence; start += THREAD_COUNT) {
            Map<Long, ArchiveLog.Content> objects = new ConcurrentSkipListMap<>();
            ParallelTasks.runForEach(
                    LongStream.rangeClosed(start, Math.min(lastSequence, start + THREAD_COUNT - 1))
                            .boxed()
                            .toList(),
                    THREAD_COUNT,
                    sequence -> objects.put(sequence, log.readContent(sequence)));
            Map<Integer, List<byte[]>> entriesByPartition = new HashMap<>();
            for (ArchiveLog.Content content : objects.values()) {
                for (LogSection section : content.sections()) {
                    Long lastIndex = lastIndexByPartition.put(section.partition(), section.lastIndex());
                    if (lastIndex != null && lastIndex != section.afterIndex()) {
                        throw new DamagedStoreException("%s continues partition=%s after index=%s, expected %s"
                                .formatted(
                                        log.formatLocation(content.header().sequence()),
                                        section.partition(),
                                        section.afterIndex(),
                                        lastIndex));
                    }
                    if (partitions.contains(section.partition())) {
                        entriesByPartition
                                .computeIfAbsent(section.partition(), _ -> new ArrayList<>())
                                .add(section.entries());
                    }
                }
            }
            for (Map.Entry<Integer, List<byte[]>> entries : entriesByPartition.entrySet()) {
                appendEntries(entries.getKey(), entries.getValue());
            }
        }
    }

    /** Passes the entries of each section of {@code partition} to {@code consumer}, and then frees their space. */
    public void consumeEntries(int partition, Consumer<byte[]> consumer) throws IOException {
        int sectionCount = sectionCountByPartition.getOrDefault(partition, 0);
        if (sectionCount == 0) {
            return;
        }
        Path file = getFile(partition);
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20))) {
            for (int index = 0; index < sectionCount; index++) {
                byte[] entries = input.readNBytes(input.readInt());
                if (input.readInt() != Hashes.computeCrc32c(entries, entries.length)) {
                    throw new DamagedStoreException(file + " fails its checksum");
                }
                consumer.accept(entries);
            }
        }
        Files.delete(file);
    }

    @Override
    public void close() throws IOException {
        Directories.deleteRecursively(directory);
    }

    private void appendEntries(int partition, List<byte[]> sections) throws IOException {
        try (var output = new DataOutputStream(new BufferedOutputStream(
                Files.newOutputStream(getFile(partition), StandardOpenOption.CREATE, StandardOpenOption.APPEND)))) {
            for (byte[] entries : sections) {
                output.writeInt(entries.length);
                output.write(entries);
                output.writeInt(Hashes.computeCrc32c(entries, entries.length));
            }
        }
        sectionCountByPartition.merge(partition, sections.size(), Integer::sum);
    }

    private Path getFile(int partition) {
        return directory.resolve("partition-" + partition);
    }
}
