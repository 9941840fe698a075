package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.DigestTrail;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent {@link DigestTrail}s of one store, in numbered files of {@code i64} values. A value is its own checksum: a damaged or
 * lost one confirms nothing, and the peer then copies files. See {@code journal/design/catch-up.md}.
 */
record DigestFiles(Path directory) {
    /** A file ends with the trail that takes it to this size. That is 11 minutes of 400 entries per second. */
    static final int FILE_BYTES = 2 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(DigestFiles.class);
    private static final String NAME_PREFIX = "v1-";

    /** The newest files are kept and, while a peer is absent, as many of the oldest, which were the newest when it left. */
    private static final int KEPT_FILE_COUNT = 2;

    /** Adds {@code trail} durably. Calls must not overlap. */
    void appendTrail(DigestTrail trail) throws IOException {
        if (trail.values().length == 0) {
            return;
        }
        List<Path> files = new ArrayList<>(listFiles());
        if (files.isEmpty() || Files.size(files.getLast()) >= FILE_BYTES) {
            files.add(createFile(files.isEmpty() ? 0 : getNumber(files.getLast()) + 1));
        }
        try (FileChannel channel = FileChannel.open(files.getLast(), StandardOpenOption.WRITE)) {
            // A crash can have left a part of a value.
            long startOffset = channel.size() - channel.size() % Long.BYTES;
            for (ByteBuffer values = ByteBuffer.wrap(trail.values()); values.hasRemaining(); ) {
                channel.write(values, startOffset + values.position());
            }
            channel.force(true);
        }
        for (int index = trail.hasAbsentPeer() ? KEPT_FILE_COUNT : 0; index < files.size() - KEPT_FILE_COUNT; index++) {
            Files.delete(files.get(index));
        }
    }

    /** Returns true only if the store's digest has been {@code digest}. Every digest starts at 0. */
    boolean containsDigest(long digest) {
        try {
            for (Path file : digest == 0 ? List.<Path>of() : listFiles()) {
                byte[] values = Files.readAllBytes(file);
                for (int offset = 0; offset + Long.BYTES <= values.length; offset += Long.BYTES) {
                    if (LittleEndian.getLong(values, offset) == digest) {
                        return true;
                    }
                }
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot read the digests in {}", directory, failure);
        }
        return digest == 0;
    }

    private List<Path> listFiles() throws IOException {
        return Files.exists(directory)
                ? Directories.listChildren(directory).stream()
                        .filter(file -> file.getFileName().toString().matches(NAME_PREFIX + "[0-9a-f]{8}"))
                        .toList()
                : List.of();
    }

    private static long getNumber(Path file) {
        return Long.parseLong(file.getFileName().toString().substring(NAME_PREFIX.length()), 16);
    }

    private Path createFile(long number) throws IOException {
        if (!Files.exists(directory)) {
            Directories.syncParent(PrivateFiles.createDirectory(directory));
        }
        Path file = PrivateFiles.createFileIfAbsent(
                directory.resolve(NAME_PREFIX + HexFormat.of().toHexDigits((int) number)));
        Directories.syncPath(directory);
        return file;
    }
}
