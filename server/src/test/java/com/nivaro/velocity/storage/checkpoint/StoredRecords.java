package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.segment.Completeness;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentScanner;
import com.nivaro.velocity.storage.history.segment.SegmentScanner.RecordRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** The records of partition 0 in a node's state directory. */
public record StoredRecords(Path stateDirectory) {
    private static final Pacer UNLIMITED = new Pacer(Long.MAX_VALUE);

    /** One version of a record, with its key and value in hexadecimal. */
    public record Version(String key, String value, boolean isFirstVersion) {
        public byte[] decodeKey() {
            return HexFormat.of().parseHex(key);
        }

        public byte[] decodeValue() {
            return HexFormat.of().parseHex(value);
        }
    }

    /** The node may be running. */
    public boolean isProven() {
        try {
            return readManifest().history().segments().completeness() == Completeness.PROVEN;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Lists them in the order of their addresses. The node must be stopped. */
    public List<Version> listVersions() throws IOException {
        Manifest manifest = readManifest();
        List<Version> versions = new ArrayList<>();
        try (var scanner = new SegmentScanner(getStore(), manifest.history().segments(), UNLIMITED)) {
            for (Segment segment : manifest.history().segments().segments()) {
                scanner.visitSegment(
                        segment,
                        (role, array, keyLength, valueLength) -> versions.add(new Version(
                                HexFormat.of().formatHex(array, 0, keyLength),
                                HexFormat.of().formatHex(array, keyLength, keyLength + valueLength),
                                role == RecordRole.FIRST_VERSION)));
            }
        }
        return versions;
    }

    /** Writes the files again without {@code lostVersions}, as a catch-up of release 0.4.0 could leave them. The node must be stopped. */
    public void removeVersions(List<Version> lostVersions) throws IOException {
        List<Version> kept = new ArrayList<>(listVersions());
        kept.removeAll(lostVersions);
        replaceVersions(kept);
    }

    /** Writes the files again with only {@code kept}. The node must be stopped. */
    public void replaceVersions(List<Version> kept) throws IOException {
        Manifest manifest = readManifest();
        for (String name : manifest.history().listFiles().keySet()) {
            Files.delete(getStore().resolve(name));
        }
        HistoryState written;
        try (var resources = new HistoryResources(
                        CheckpointOptions.createUnpaced(1).history(), UNLIMITED, UNLIMITED, new Random(1));
                var history = new HistoryStore(getStore(), resources.createEmptyState(1), resources)) {
            history.appendRecords(
                    appender -> {
                        for (Version version : kept) {
                            byte[] key = version.decodeKey();
                            byte[] value = version.decodeValue();
                            appender.addRecord(key, 0, key.length, value, 0, value.length);
                        }
                    },
                    new RecordExpiry(1, Long.MIN_VALUE, Long.MIN_VALUE, List.of()),
                    _ -> {});
            written = history.getState();
        }
        manifest.withHistory(written).writeTo(getRoot(), UNLIMITED);
    }

    /** Makes the next start copy a peer's checkpoint. */
    public void deleteIndexFiles() throws IOException {
        for (String name : readManifest().history().index().listFiles().keySet()) {
            Files.delete(getStore().resolve(name));
        }
    }

    /** Copies the manifest and the files of the store to the new directory {@code target}. */
    public void copyStore(Path target) throws IOException {
        Files.createDirectory(target);
        for (String name : readManifest().listFiles().keySet()) {
            Files.copy(getStore().resolve(name), target.resolve(name));
        }
        readManifest().writeTo(target, UNLIMITED);
    }

    /** Makes the result of {@link #copyStore} a store that a copy has replaced. */
    public void addSupersededStore(Path source) throws IOException {
        Files.move(
                source,
                new PartitionPaths(getRoot()).getSuperseded(readManifest().storeNumber() - 1));
    }

    public List<Path> listSupersededStores() throws IOException {
        return new PartitionPaths(getRoot()).listSuperseded();
    }

    private Path getRoot() {
        return stateDirectory.resolve("partition-0");
    }

    private Path getStore() throws IOException {
        return new PartitionPaths(getRoot()).getStore(readManifest().storeNumber());
    }

    private Manifest readManifest() throws IOException {
        return Manifest.readFrom(getRoot(), 0);
    }
}
