package com.nivaro.velocity.server;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures a node's state directory. It visits the files of a checkpoint only after they have changed. Not thread-safe. */
final class StateSizes {
    private static final Pattern PARTITION_NAME = Pattern.compile("partition-(\\d{1,4})");

    /** @param bytesByPartition the size of each partition's store, or of its incoming copy if that is larger */
    record Measurement(long totalBytes, long largestStoreBytes, Map<Integer, Long> bytesByPartition) {}

    /** A committed file grows only before the manifest is replaced, and other changes modify its directory. */
    private record Version(File directory, long directoryMillis, long manifestMillis) {}

    private final File stateDirectory;
    private Map<Version, Long> bytesByVersion = Map.of();

    StateSizes(Path stateDirectory) {
        this.stateDirectory = stateDirectory.toFile();
    }

    Measurement measureSizes() {
        long totalBytes = 0;
        long largestStoreBytes = 0;
        Map<Integer, Long> bytesByPartition = new HashMap<>();
        Map<Version, Long> currentBytesByVersion = new HashMap<>();
        for (File directory : listFiles(stateDirectory)) {
            Matcher name = PARTITION_NAME.matcher(directory.getName());
            if (!name.matches()) {
                totalBytes += measureBytes(directory);
                continue;
            }
            long partitionBytes = 0;
            long manifestMillis = new File(directory, "manifest").lastModified();
            for (File child : listFiles(directory)) {
                boolean isStore = child.getName().startsWith("store-");
                long childBytes = isStore || child.getName().startsWith("outgoing-")
                        ? measureCheckpoint(
                                new Version(child, child.lastModified(), manifestMillis), currentBytesByVersion)
                        : measureBytes(child);
                totalBytes += childBytes;
                if (isStore) {
                    largestStoreBytes = Math.max(largestStoreBytes, childBytes);
                }
                if (isStore || child.getName().equals("incoming")) {
                    partitionBytes = Math.max(partitionBytes, childBytes);
                }
            }
            bytesByPartition.put(Integer.valueOf(name.group(1)), partitionBytes);
        }
        bytesByVersion = currentBytesByVersion;
        return new Measurement(totalBytes, largestStoreBytes, bytesByPartition);
    }

    private long measureCheckpoint(Version version, Map<Version, Long> currentBytesByVersion) {
        Long knownBytes = bytesByVersion.get(version);
        long byteCount = knownBytes == null ? measureBytes(version.directory) : knownBytes;
        currentBytesByVersion.put(version, byteCount);
        return byteCount;
    }

    private static File[] listFiles(File directory) {
        return Objects.requireNonNullElse(directory.listFiles(), new File[0]);
    }

    /** Uses {@link File}, which counts a concurrently deleted file as empty instead of throwing. */
    private static long measureBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(StateSizes::measureBytes).sum();
    }
}
