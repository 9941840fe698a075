package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks the files of a copy of a checkpoint, without changing them. */
public final class FileVerifier {
    private FileVerifier() {}

    /** Reads {@code path} in full. {@code name} is its name within the checkpoint, which gives its format. */
    public static void verifyFile(Path path, String name) throws IOException {
        if (name.endsWith(".sst")) {
            RocksLibrary.loadLibrary();
            try (var options = new Options();
                    var reader = new SstFileReader(options)) {
                reader.open(path.toString());
                reader.verifyChecksum();
            } catch (RocksDBException cause) {
                throw RecordDatabase.translateFailure(cause);
            }
        } else if (!name.startsWith(RecordDatabase.DIRECTORY_NAME)) {
            ChunkFile.readChunks(path, _ -> {});
        }
    }

    /**
     * Checks that the checkpoint of {@code partition} in {@code directory} can be opened. This covers RocksDB's own
     * files, which {@link #verifyFile} skips, and reads no data block of a table but one.
     */
    public static void verifyStructure(Path directory, int partition) throws IOException {
        Manifest manifest = Manifest.readFrom(directory, partition);
        for (String name : manifest.listFileNames()) {
            if (!Files.exists(directory.resolve(name))) {
                throw new DamagedStoreException(directory.resolve(name) + " is missing");
            }
        }
        // RocksDB takes damage at the end of a MANIFEST for an interrupted write, and opens an earlier state.
        long sequence = RecordDatabase.readSequenceOfCopy(directory.resolve(RecordDatabase.DIRECTORY_NAME));
        if (sequence != manifest.recordSequence()) {
            throw new DamagedStoreException("%s has the records of sequence=%s, expected %s"
                    .formatted(directory, sequence, manifest.recordSequence()));
        }
    }

    /** Returns the log index of the checkpoint of {@code partition} in {@code directory}. */
    public static long readLogIndex(Path directory, int partition) throws IOException {
        return Manifest.readFrom(directory, partition).getIndex();
    }
}
