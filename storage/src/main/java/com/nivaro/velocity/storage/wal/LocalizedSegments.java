package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.LocalizedNames;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates segments that release 0.1.0 named with {@linkplain LocalizedNames localized digits}. That release ignored
 * them at its next start and numbered new segments again, so only those of its last run continue the log. The others
 * move to a directory beside the log's. An interrupted migration can be repeated.
 */
final class LocalizedSegments {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalizedSegments.class);
    private static final long NO_RUN = 0;

    /** {@code segment} has the normalized name, and {@code runId} is {@link #NO_RUN} if it holds no group. */
    private record SegmentFile(Path path, Segment segment, long runId, FileTime modifiedTime) {}

    private LocalizedSegments() {}

    static void migrateDirectory(Path directory) throws IOException {
        List<Path> paths = Directories.listChildren(directory);
        if (paths.stream().allMatch(path -> LocalizedNames.normalizeDigits(path).equals(path))) {
            return;
        }
        List<SegmentFile> files = readSegmentFiles(paths);
        long lastRunId = files.stream()
                .filter(file -> file.runId() != NO_RUN)
                .max(Comparator.comparing(SegmentFile::modifiedTime))
                .map(SegmentFile::runId)
                .orElse(NO_RUN);
        for (SegmentFile file : files) {
            if (file.path().equals(file.segment().path())) {
                continue;
            }
            if (file.runId() == lastRunId) {
                Directories.renameDurably(file.path(), file.segment().path());
            } else {
                Path target = Files.createDirectories(directory.resolveSibling(directory.getFileName() + ".ignored"))
                        .resolve(file.segment().path().getFileName());
                LOGGER.warn("moving a segment that release 0.1.0 had ignored to {}", target);
                Files.move(file.path(), target, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private static List<SegmentFile> readSegmentFiles(List<Path> paths) throws IOException {
        List<SegmentFile> files = new ArrayList<>();
        for (Path path : paths) {
            Segment segment = Segment.parse(LocalizedNames.normalizeDigits(path), Files.size(path));
            if (segment != null) {
                files.add(new SegmentFile(path, segment, readRunId(path, segment), Files.getLastModifiedTime(path)));
            }
        }
        return files;
    }

    private static long readRunId(Path path, Segment segment) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            byte[] bytes = Arrays.copyOf(input.readNBytes(GroupHeader.BYTES), GroupHeader.BYTES);
            GroupHeader header =
                    GroupHeader.read(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN), segment.salt());
            return header == null ? NO_RUN : header.runId();
        }
    }
}
