package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.ChunkFile;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks the checksums inside one file of a checkpoint, without opening its store. */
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
}
