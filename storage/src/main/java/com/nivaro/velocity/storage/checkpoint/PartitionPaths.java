package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The layout of one partition's directory, as given in {@code docs/internals/storage.md}. */
public record PartitionPaths(Path root) {
    private static final String STORE_PREFIX = "store-";
    private static final String DIGESTS_PREFIX = "digests-";
    private static final String INCOMING_NAME = "incoming";
    private static final String CATCH_UP_NAME = "catch-up";
    private static final String DAMAGE_MARKER_NAME = "damaged";
    private static final String OUTGOING_PREFIX = "outgoing-";
    private static final String SUPERSEDED_PREFIX = "superseded-";
    private static final String FINDINGS_NAME = "record-losses";
    private static final String PURGE_MARKER_NAME = "purged";

    public Path getStore(long storeNumber) {
        return root.resolve(STORE_PREFIX + storeNumber);
    }

    public Path getIncoming() {
        return root.resolve(INCOMING_NAME);
    }

    /** A replaced store may have diverged, so its successor starts without digests. */
    DigestFiles getDigestFiles(long storeNumber) {
        return new DigestFiles(root.resolve(DIGESTS_PREFIX + storeNumber));
    }

    Path getCatchUp() {
        return root.resolve(CATCH_UP_NAME);
    }

    Path createOutgoing(long uniqueNumber) throws IOException {
        return PrivateFiles.createDirectory(root.resolve(OUTGOING_PREFIX + Long.toUnsignedString(uniqueNumber)));
    }

    Path getSuperseded(long storeNumber) {
        return root.resolve(SUPERSEDED_PREFIX + storeNumber);
    }

    static long getSupersededNumber(Path directory) {
        return Long.parseLong(directory.getFileName().toString().substring(SUPERSEDED_PREFIX.length()));
    }

    List<Path> listSuperseded() throws IOException {
        return Directories.listChildren(root).stream()
                .filter(child -> child.getFileName().toString().matches(SUPERSEDED_PREFIX + "\\d{1,18}"))
                .toList();
    }

    Path getDamageMarker() {
        return root.resolve(DAMAGE_MARKER_NAME);
    }

    Path getFindings() {
        return root.resolve(FINDINGS_NAME);
    }

    Path getPurgeMarker() {
        return root.resolve(PURGE_MARKER_NAME);
    }

    /** Returns the directories that can have files of other checkpoints than the one in the store with {@code storeNumber}. */
    List<Path> listOtherCheckpoints(long storeNumber) throws IOException {
        return Directories.listChildren(root).stream()
                .filter(child -> {
                    String name = child.getFileName().toString();
                    return name.startsWith(OUTGOING_PREFIX)
                            || name.startsWith(SUPERSEDED_PREFIX)
                            || name.equals(INCOMING_NAME)
                            || name.equals(CATCH_UP_NAME)
                            || (name.startsWith(STORE_PREFIX) && !child.equals(getStore(storeNumber)));
                })
                .toList();
    }

    Path getQuarantine() {
        return root.resolveSibling(root.getFileName() + ".damaged");
    }

    Path getTemporaryRoot() {
        return root.resolveSibling(root.getFileName() + ".tmp");
    }

    /** Deletes what an earlier process left behind, except for the files of an interrupted incoming transfer. */
    public void deleteObsoleteFiles(long storeNumber) throws IOException {
        Set<String> retainedNames = new HashSet<>(Set.of(
                Manifest.FILE_NAME,
                STORE_PREFIX + storeNumber,
                DIGESTS_PREFIX + storeNumber,
                INCOMING_NAME,
                CATCH_UP_NAME,
                DAMAGE_MARKER_NAME,
                FINDINGS_NAME,
                PURGE_MARKER_NAME));
        Arrays.stream(ReplicaFlag.values()).map(ReplicaFlagFiles::getFileName).forEach(retainedNames::add);
        listSuperseded().stream()
                .filter(directory -> getSupersededNumber(directory) < storeNumber)
                .forEach(directory -> retainedNames.add(directory.getFileName().toString()));
        Directories.deleteChildrenExcept(root, retainedNames);
    }
}
