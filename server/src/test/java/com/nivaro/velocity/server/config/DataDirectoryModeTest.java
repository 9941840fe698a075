package com.nivaro.velocity.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataDirectoryModeTest {
    private static final NodeIdentity IDENTITY = new NodeIdentity(new UUID(1, 2), 1, 3, 0);

    @Test
    void createsAPrivateDirectoryAndRestrictsPublicContent(@TempDir Path parent) throws IOException {
        Path path = parent.resolve("data");
        DataDirectory.open(path, IDENTITY).close();
        Path log = Files.createDirectory(path.resolve("wal"));
        Files.setPosixFilePermissions(log, PosixFilePermissions.fromString("rwxr-xr-x"));
        DataDirectory.open(path, IDENTITY).close();

        for (Path directory : List.of(path, log)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                    .isEqualTo("rwx------");
        }
    }
}
