package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.Manifest.WindowSegment;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The directory of the files that a {@link Manifest} refers to: the history store and the window segments. */
record StoreDirectory(Path path, HistoryStore history) implements AutoCloseable {
    /** Verifies that every file is present, and reads none. */
    static StoreDirectory openDirectory(Path path, Manifest manifest, HistoryResources resources) throws IOException {
        if (manifest.checkpoint() == null) {
            Files.createDirectories(path);
            Directories.syncPath(path.resolveSibling("."));
        } else if (!Files.isDirectory(path)) {
            throw new DamagedStoreException(path + " is missing");
        }
        manifest.requireFiles(path);
        return new StoreDirectory(path, new HistoryStore(path, manifest.history(), resources));
    }

    WindowFiles getWindowFiles() {
        return new WindowFiles(path);
    }

    /** Writes the window segments of a checkpoint, and returns a manifest that lacks only its records. */
    Manifest prepareWindows(Manifest previous, RecoveryPoint point, CheckpointCut cut, Pacer pacer) throws IOException {
        long sequence = previous.sequence() + 1;
        List<WindowSegment> segments = getWindowFiles()
                .writeSegments(previous.windowSegments(), sequence, cut, history.getSpareFiles(), pacer);
        return new Manifest(
                previous.partition(),
                previous.storeNumber(),
                segments.isEmpty()
                        ? sequence
                        : Math.max(sequence, segments.getLast().sequence()),
                segments,
                previous.history(),
                new StoredCheckpoint(point, cut.encodeMetadata()),
                previous.purge());
    }

    /** Returns the figures of the files of the committed {@code manifest}, in a time that grows with their number. */
    Map<String, Long> computeCounters(Manifest manifest) {
        Map<String, Long> counters = history.computeCounters();
        manifest.windowSegments()
                .forEach(segment -> counters.merge("stored_window_bytes", segment.byteCount(), Long::sum));
        return counters;
    }

    /** Returns the files that neither the committed {@code manifest} nor a lookup or merge needs. */
    List<Path> listObsoleteFiles(Manifest manifest) throws IOException {
        List<Path> children = Directories.listChildren(path);
        Set<String> retainedNames = history.listFilesInUse();
        manifest.windowSegments().forEach(segment -> retainedNames.add(segment.getFileName()));
        return children.stream()
                .filter(child -> !retainedNames.contains(child.getFileName().toString()))
                .toList();
    }

    @Override
    public void close() {
        history.close();
    }
}
