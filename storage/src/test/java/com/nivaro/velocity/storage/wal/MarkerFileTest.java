package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A marker vouches for a disk only if nothing can have restored it. */
class MarkerFileTest {
    private final Path path = MarkerFile.getPath(UUID.randomUUID(), 1);

    @TempDir
    Path directory;

    @AfterEach
    void deleteMarker() throws IOException {
        Files.deleteIfExists(path);
    }

    @Test
    void survivesARestartButNotAnotherBootId() throws IOException {
        Path bootIdFile = Files.writeString(directory.resolve("boot_id"), "first");
        MarkerFile.open(path, bootIdFile).setVerified(0, true);
        MarkerFile.open(path, bootIdFile).setSuspended(1, 300);
        assertThat(MarkerFile.open(path, bootIdFile).isVerified(0)).isTrue();
        assertThat(MarkerFile.open(path, bootIdFile).getSuspensionPeerId(1)).isEqualTo(300);

        Files.writeString(bootIdFile, "second");
        assertThat(MarkerFile.open(path, bootIdFile).isVerified(0)).isFalse();
        assertThat(MarkerFile.open(path, bootIdFile).getSuspensionPeerId(1)).isZero();
    }

    @Test
    void isIgnoredIfItIsACopy() throws IOException {
        MarkerFile.open(path).setVerified(0, true);
        Path copy = Files.copy(path, MarkerFile.getPath(UUID.randomUUID(), 1));
        Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);
        assertThat(MarkerFile.open(path).isVerified(0)).isFalse();
    }

    @Test
    void isIgnoredOutsideTmpfs() throws IOException {
        assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"));
        Path pathOnDisk = directory.resolve("marker");
        MarkerFile.open(pathOnDisk).setVerified(0, true);
        assertThat(MarkerFile.open(pathOnDisk).isVerified(0)).isFalse();
    }
}
