package com.nivaro.velocity.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/** Decodes the input as the content of a backup's catalog, whose file names must not leave their directory. */
public final class BackupCatalogTarget implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        List<BackupFile> files =
                List.of(new BackupFile("manifest", 90, 1, 2), new BackupFile("records/7.sst", 9, 3, 4));
        return List.of(
                new BackupCatalog(new UUID(1, 2), 3, Instant.EPOCH, new byte[3], List.of(files, files)).encode());
    }

    @Override
    public void runInput(byte[] input) {
        BackupCatalog catalog;
        try {
            catalog = BackupCatalog.decode(new ByteReader(input));
        } catch (MalformedDataException refusal) {
            return;
        }
        assertThat(catalog.getId()).doesNotContain("/");
        assertThat(catalog.filesByPartition().stream().flatMap(List::stream))
                .noneMatch(file ->
                        file.getStoredName().contains("/") || file.name().contains("/.."));
    }
}
