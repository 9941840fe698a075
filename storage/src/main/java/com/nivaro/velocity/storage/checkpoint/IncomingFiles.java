package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a partly received checkpoint. Each file that is complete and verified has an empty marker, which names
 * its {@link Offer}, so that no later attempt reads it again. Not thread-safe.
 */
final class IncomingFiles {
    /** No {@link TransferFile} has this name. */
    private static final String MARKER_DIRECTORY_NAME = "_verified";

    private final Path directory;
    private final Path markerDirectory;

    IncomingFiles(Path directory) {
        this.directory = directory;
        markerDirectory = directory.resolve(MARKER_DIRECTORY_NAME);
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the manifest of an earlier attempt, or null if that has not received one. */
    @Nullable
    Manifest findManifest(int partition) throws IOException {
        try {
            return Files.exists(markerDirectory) ? Manifest.readFrom(directory, partition) : null;
        } catch (DamagedStoreException _) {
            return null;
        }
    }

    /** Returns the names of those {@code offers} whose files are complete and verified. */
    Set<String> listVerifiedNames(List<Offer> offers) throws IOException {
        Set<String> names = new HashSet<>();
        for (Offer offer : offers) {
            if (Files.exists(getMarker(offer)) && countMissingBytes(offer.file()) == 0) {
                names.add(offer.getName());
            }
        }
        return names;
    }

    /** Deletes what is not in {@code offers}, and links, through which nothing may write. */
    void retainFiles(List<Offer> offers) throws IOException {
        Set<String> retainedNames = new HashSet<>(Set.of(MARKER_DIRECTORY_NAME));
        Set<String> retainedMarkerNames = new HashSet<>();
        Set<String> verifiedNames = listVerifiedNames(offers);
        for (Offer offer : offers) {
            Path path = directory.resolve(offer.getName());
            if (Files.isRegularFile(path)
                    && Files.getAttribute(path, "unix:nlink").equals(1)) {
                retainedNames.add(offer.getName());
                if (verifiedNames.contains(offer.getName())) {
                    retainedMarkerNames.add(getMarkerName(offer));
                }
            }
        }
        // A marker must not outlive the content that it describes.
        Directories.deleteChildrenExcept(Files.createDirectories(markerDirectory), retainedMarkerNames);
        Directories.syncPath(markerDirectory);
        Directories.deleteChildrenExcept(directory, retainedNames);
    }

    void linkFile(Path source) throws IOException {
        Path target = directory.resolve(source.getFileName());
        Files.deleteIfExists(target);
        Files.createLink(target, source);
    }

    /** The content of the files is synced. */
    void markVerified(List<Offer> offers) throws IOException {
        // Otherwise a power loss could keep a marker, and bring back a file that had the same name before.
        Directories.syncPath(directory);
        for (Offer offer : offers) {
            if (offer.identifiesContent()) {
                PrivateFiles.createFileIfAbsent(getMarker(offer));
            }
        }
    }

    long countMissingBytes(TransferFile file) throws IOException {
        Path path = directory.resolve(file.name());
        return Math.max(0, file.byteCount() - (Files.exists(path) ? Files.size(path) : 0));
    }

    void deleteFiles() throws IOException {
        Directories.deleteRecursively(directory);
    }

    private Path getMarker(Offer offer) {
        return markerDirectory.resolve(getMarkerName(offer));
    }

    private static String getMarkerName(Offer offer) {
        return offer.getName() + "." + offer.file().byteCount() + "." + Long.toHexString(offer.contentHash());
    }
}
