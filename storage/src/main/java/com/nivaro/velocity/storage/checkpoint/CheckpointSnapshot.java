package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A directory with a manifest and hard links to the files of its checkpoint, which keep them from being deleted. The
 * store may append to a file meanwhile, so only the length in {@code files} belongs to the checkpoint.
 *
 * @param index the log index of the checkpoint
 * @param epoch that of the entry at {@code index}
 * @param contentHashes identify the content of the files that can grow, by name
 */
public record CheckpointSnapshot(
        Path directory,
        long index,
        long epoch,
        List<TransferFile> files,
        Map<String, Long> contentHashes,
        Set<String> immutableNames) {
    /** Fills the empty {@code directory} from the store directory {@code source}. */
    static CheckpointSnapshot linkFiles(Manifest manifest, Path source, Path directory, Pacer pacer)
            throws IOException {
        manifest.requireFiles(source);
        List<TransferFile> files = new ArrayList<>();
        for (Map.Entry<String, Long> file : manifest.listFiles().entrySet()) {
            Files.createLink(directory.resolve(file.getKey()), source.resolve(file.getKey()));
            files.add(new TransferFile(file.getKey(), file.getValue()));
        }
        manifest.writeTo(directory, pacer);
        files.addFirst(new TransferFile(Manifest.FILE_NAME, Files.size(directory.resolve(Manifest.FILE_NAME))));
        return new CheckpointSnapshot(
                directory,
                manifest.getIndex(),
                Objects.requireNonNull(manifest.checkpoint()).point().epoch(),
                List.copyOf(files),
                manifest.history().segments().listContentHashes(),
                manifest.history().listImmutableFiles());
    }
}
