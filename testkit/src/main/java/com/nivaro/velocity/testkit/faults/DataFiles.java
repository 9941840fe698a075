package com.nivaro.velocity.testkit.faults;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds, copies and edits the files of a data directory, whose layout is given in {@code docs/internals/storage.md}. */
final class DataFiles {
    private static final Pattern IMMUTABLE_FILE =
            Pattern.compile("state/partition-\\d+/store-\\d+/(window|index)-[\\w-]+");
    private static final Pattern UNUSED_FILE =
            Pattern.compile("wal/.*\\.(free|tmp)|state/.*(\\.damaged|/incoming|/outgoing-\\w+)/.*");

    private DataFiles() {}

    /** Returns the sorted non-empty files whose path below {@code state/} matches. The node may be running. */
    static List<Path> findStateFiles(Path dataDirectory, Pattern pattern) {
        Path stateDirectory = dataDirectory.resolve("state");
        return streamFiles(stateDirectory)
                .filter(file -> pattern.matcher(stateDirectory.relativize(file).toString())
                        .matches())
                .filter(file -> file.toFile().length() > 0)
                .sorted()
                .toList();
    }

    /** Copies the data directory of a paused node. Immutable files are hard links, so the copy takes little space. */
    static void createSnapshot(Path dataDirectory, Path snapshotDirectory) throws IOException {
        for (Path source : streamFiles(dataDirectory).toList()) {
            String name = dataDirectory.relativize(source).toString();
            if (!UNUSED_FILE.matcher(name).matches()) {
                Path destination = snapshotDirectory.resolve(name);
                Files.createDirectories(destination.getParent());
                try {
                    if (IMMUTABLE_FILE.matcher(name).matches()) {
                        Files.createLink(destination, source);
                    } else {
                        Files.copy(source, destination);
                    }
                } catch (NoSuchFileException _) {
                    // A deletion that was under way when the node was paused has completed.
                }
            }
        }
    }

    static FileChannel openForEditing(Path file) throws IOException {
        return FileChannel.open(file, READ, WRITE);
    }

    static void flipBit(FileChannel channel, long bitIndex) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(1);
        channel.read(content, bitIndex / Byte.SIZE);
        content.put(0, (byte) (content.get(0) ^ (1 << (bitIndex % Byte.SIZE))));
        channel.write(content.rewind(), bitIndex / Byte.SIZE);
    }

    /** Unlike {@link Files#walk}, tolerates concurrent deletions. */
    static Stream<Path> streamFiles(Path path) {
        File[] children = path.toFile().listFiles();
        if (children == null) {
            return path.toFile().isFile() ? Stream.of(path) : Stream.empty();
        }
        return Arrays.stream(children).map(File::toPath).flatMap(DataFiles::streamFiles);
    }
}
