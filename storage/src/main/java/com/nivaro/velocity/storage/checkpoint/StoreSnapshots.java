package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Links the files of a partition's last checkpoint into a directory of their own, where later updates do not delete them. */
public final class StoreSnapshots {
    private final PartitionPaths paths;
    private final StoreContext context;
    private final CommittedFiles files;

    StoreSnapshots(PartitionPaths paths, StoreContext context, CommittedFiles files) {
        this.paths = paths;
        this.context = context;
        this.files = files;
    }

    /**
     * Returns a snapshot of the last checkpoint, which must be at {@code minimumIndex} or later. The caller passes it
     * to {@link #discardSnapshot} after use.
     */
    public CheckpointSnapshot linkCheckpoint(long minimumIndex) throws IOException {
        CheckpointSnapshot snapshot = createSnapshot(minimumIndex);
        if (snapshot == null) {
            throw new IOException("%s has no checkpoint at index=%s or later".formatted(paths.root(), minimumIndex));
        }
        return snapshot;
    }

    /** The directory of a snapshot holds the last links to the files that were replaced since it was created. */
    public void discardSnapshot(CheckpointSnapshot snapshot) throws IOException {
        context.fileDeleter().discardPath(snapshot.directory());
    }

    /** Like {@link #linkCheckpoint}, but returns null if there is no such checkpoint. */
    @Nullable
    CheckpointSnapshot createSnapshot(long minimumIndex) throws IOException {
        return files.<@Nullable CheckpointSnapshot>runBetweenUpdates(current -> {
            Manifest manifest = files.getManifest();
            if (manifest.checkpoint() == null || manifest.getIndex() < minimumIndex) {
                return null;
            }
            Path directory = paths.createOutgoing(context.random().nextLong());
            try {
                return CheckpointSnapshot.linkFiles(manifest, current.path(), directory, context.writePacer());
            } catch (IOException failure) {
                Directories.deleteRecursively(directory);
                throw failure;
            }
        });
    }
}
