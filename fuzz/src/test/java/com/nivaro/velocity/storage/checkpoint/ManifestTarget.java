package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the input as a manifest file, which tests the chunk container, and as its content under valid checksums. */
public final class ManifestTarget implements FuzzTarget {
    private final Path directory;
    private final Path file;
    private final Pacer pacer = new Pacer(Long.MAX_VALUE);

    public ManifestTarget(Path directory) {
        this.directory = directory;
        file = directory.resolve(Manifest.FILE_NAME);
    }

    @Override
    public List<byte[]> createSeeds() throws IOException {
        new Manifest(
                        0,
                        1,
                        3,
                        2,
                        List.of(new Manifest.WindowSegment(3, 1000)),
                        List.of(new FilterStage(8, 10, 1, 5, List.of(2L))),
                        new StoredCheckpoint(new RecoveryPoint(7, 1, new byte[3]), new byte[5]),
                        2000)
                .writeTo(directory, pacer);
        ByteWriter content = new ByteWriter();
        ChunkFile.readChunks(file, content::writeBytes);
        return List.of(Files.readAllBytes(file), content.toByteArray());
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        Files.write(file, input);
        readManifest();
        ChunkFile.writeChunks(file, List.of(input), pacer);
        readManifest();
    }

    private void readManifest() {
        try {
            Manifest manifest = Manifest.readFrom(directory, 0);
            assertThat(manifest.listFileNames()).noneMatch(name -> name.contains("/"));
            assertThat(manifest.getIndex()).isGreaterThanOrEqualTo(manifest.checkpoint() == null ? -1 : 0);
        } catch (DamagedStoreException damage) {
            assertThat(damage).hasMessageContaining(file.toString());
        } catch (IOException refusal) {
            assertThat(refusal).hasMessageFindingMatch("has (format version |partition=)");
        }
    }
}
