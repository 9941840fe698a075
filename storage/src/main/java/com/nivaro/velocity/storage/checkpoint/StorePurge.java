package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordPurge;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.ChunkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Removes the data of erased keys from a replica's disk ({@code docs/internals/storage.md}). A checkpoint begins a purge, which
 * then waits for the window segments to expire, rewrites the records, and waits until the replaced files and the log have been
 * deleted. One thread at a time calls each of the {@code try} methods; the others are thread-safe.
 */
public final class StorePurge {
    /** The node's write-ahead log. */
    public interface LogPurge {
        /** Begins to delete the present files of the log, and returns whether that has ended. */
        BooleanSupplier beginPurge();
    }

    private final int partition;
    private final PartitionPaths paths;
    private final StoreContext context;
    private final CommittedFiles files;

    /** That of the last checkpoint that was written to {@code directory}. */
    private record Bounds(StoreDirectory directory, RecordPurge purge) {}

    private volatile @Nullable Bounds bounds;

    /** The manifest's {@link PurgeState#purgedOffset} of the last completed {@link Cleanup}. */
    private volatile long cleanedOffset;

    private @Nullable Cleanup cleanup;

    StorePurge(int partition, PartitionPaths paths, StoreContext context, CommittedFiles files) {
        this.partition = partition;
        this.paths = paths;
        this.context = context;
        this.files = files;
        cleanedOffset = readMarker(paths.getPurgeMarker());
    }

    /** Returns the offset up to which the erased keys have left this replica's disk. Does not block. */
    public long getPurgedOffset() {
        return Math.min(cleanedOffset, files.getManifest().purge().purgedOffset());
    }

    /** Returns the log time from which the running purge needs a snapshot of the windows, or 0. Does not block. */
    public long computeWindowTime() {
        Manifest manifest = files.getManifest();
        return manifest.purge().isRunning() ? manifest.computePurgeWindowTime() : 0;
    }

    /** Returns whether {@link #tryCompleteCleanup} has work. Does not block. */
    public boolean needsCleanup() {
        return files.getManifest().purge().purgedOffset() != cleanedOffset;
    }

    /** * Takes the next steps after the manifest has become free of further keys. Returns false while it waits for the deletion of
     * files or of the log, and must then be repeated.
     */
    public boolean tryCompleteCleanup(LogPurge log) throws IOException {
        Manifest manifest = files.getManifest();
        long offset = manifest.purge().purgedOffset();
        if (offset > cleanedOffset) {
            Cleanup running = cleanup;
            if (running == null || running.offset != offset || running.storeNumber != manifest.storeNumber()) {
                running = new Cleanup(offset, manifest.storeNumber(), log.beginPurge());
                cleanup = running;
            }
            if (!running.isComplete()) {
                return false;
            }
        }
        // A copy from a peer can have lowered the offset.
        if (offset != cleanedOffset) {
            ChunkFile.writeChunks(
                    paths.getPurgeMarker(),
                    List.of(new ByteWriter().writeLong(offset).toByteArray()),
                    context.writePacer());
            cleanedOffset = offset;
        }
        cleanup = null;
        return true;
    }

    /** Returns the manifest of a checkpoint, with the purge that it begins. */
    Manifest prepareManifest(Manifest next, CheckpointCut cut) {
        return next.withPurge(next.purge()
                .startIfDue(
                        cut.recordExpiry(), next.sequence(), context.options().purgeIntervalMillis()));
    }

    /** Follows the commit of that manifest. */
    void recordCheckpoint(StoreDirectory directory, CheckpointCut cut) {
        bounds = new Bounds(directory, cut.recordExpiry().purge());
    }

    /** Starts or ends the rewrite of the records in {@code directory} if that is due, and returns whether it has done either. */
    boolean tryAdvancePurge(StoreDirectory directory) throws IOException {
        if (directory.history().tryEndPurge()) {
            return files.runUpdate(current -> {
                if (current.equals(directory)) {
                    Manifest manifest = files.getManifest();
                    files.commitFiles(manifest.withPurge(manifest.purge().completePurge()));
                }
                return true;
            });
        }
        Bounds last = bounds;
        Manifest manifest = files.getManifest();
        long targetOffset = manifest.purge().targetOffset();
        if (last == null
                || !last.directory.equals(directory)
                || !manifest.purge().isRunning()
                || directory.history().isPurging()
                || last.purge.releasedOffset() < targetOffset
                || manifest.computePurgeWindowTime() > 0) {
            return false;
        }
        directory.history().startPurge(last.purge.selectTombstones(targetOffset));
        return true;
    }

    /** An absent or torn marker only repeats a cleanup. */
    private static long readMarker(Path path) {
        var content = new ByteWriter();
        try {
            ChunkFile.readChunks(path, content::writeBytes);
            return new ByteReader(content.toByteArray()).readLong();
        } catch (IOException | MalformedDataException _) {
            return 0;
        }
    }

    /** Waits for the other checkpoints of the partition, then for the trash that they have gone to, and for the log. */
    private final class Cleanup {
        final long offset;
        final long storeNumber;
        private final BooleanSupplier isLogPurged;
        private final List<Path> pendingPaths = new ArrayList<>();
        private boolean hasListedTrash;

        Cleanup(long offset, long storeNumber, BooleanSupplier isLogPurged) throws IOException {
            this.offset = offset;
            this.storeNumber = storeNumber;
            this.isLogPurged = isLogPurged;
            pendingPaths.addAll(paths.listOtherCheckpoints(storeNumber));
            pendingPaths.addAll(new QuarantinedStores(partition, paths).listDirectories());
        }

        boolean isComplete() throws IOException {
            pendingPaths.removeIf(Files::notExists);
            if (pendingPaths.isEmpty() && !hasListedTrash) {
                pendingPaths.addAll(context.fileDeleter().listDiscardedPaths());
                context.fileDeleter().requestPass();
                hasListedTrash = true;
            }
            return pendingPaths.isEmpty() && isLogPurged.getAsBoolean();
        }
    }
}
