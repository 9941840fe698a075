package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.migration.V010Manifest;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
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
        Path state = directory.resolve("seed-state");
        try (var storage = new CheckpointStorage(state, CheckpointOptions.createUnpaced(1));
                var records = new RecordGeneration(1)) {
            records.put(new byte[] {1, 2}, 0, 2, new byte[3], 0, 3);
            storage.openPartition(0)
                    .writeCheckpoint(
                            new RecoveryPoint(7, 1, new byte[3]),
                            new CheckpointCut(records, List.of(new byte[2]), 1000, 0, () -> new byte[5]));
        }
        Path seedFile = state.resolve("partition-0").resolve(Manifest.FILE_NAME);
        ByteWriter content = new ByteWriter();
        ChunkFile.readChunks(seedFile, content::writeBytes);
        byte[] releasedContent = {1, 0, 0, 0, 0, 1, 3, 2, 0, 1, 8, 10, 1, 5, 1, 2, 1, 7, 1, 0, 0};
        return List.of(Files.readAllBytes(seedFile), content.toByteArray(), releasedContent);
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
            if (V010Manifest.findIn(directory, 0) != null) {
                return;
            }
            Manifest manifest = Manifest.readFrom(directory, 0);
            assertThat(manifest.listFiles().keySet()).noneMatch(name -> name.contains("/"));
            assertThat(manifest.getIndex()).isGreaterThanOrEqualTo(manifest.checkpoint() == null ? -1 : 0);
        } catch (DamagedStoreException damage) {
            assertThat(damage).hasMessageContaining(file.toString());
        } catch (IOException refusal) {
            assertThat(refusal).hasMessageFindingMatch("has (format version |partition=)");
        }
    }
}
