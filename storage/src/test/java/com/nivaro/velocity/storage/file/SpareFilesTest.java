package com.nivaro.velocity.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareFilesTest {
    private static final int MEBIBYTE = 1 << 20;

    @TempDir
    private Path directory;

    private long nowNanos;
    private final SpareFiles spareFiles = new SpareFiles(() -> nowNanos);

    @Test
    void suppliesTheFileOfTheNearestSize() throws IOException {
        spareFiles.releaseSurplus(Long.MAX_VALUE);
        for (int mebibytes : new int[] {2, 5, 6}) {
            assertThat(tryAddFile("file" + mebibytes, mebibytes * MEBIBYTE)).isTrue();
        }

        spareFiles.supplyFile(directory.resolve("near"), 5 * MEBIBYTE + 1);
        spareFiles.supplyFile(directory.resolve("far"), 3 * MEBIBYTE);

        assertThat(directory.resolve("near")).hasSize(5 * MEBIBYTE);
        assertThat(directory.resolve("far")).doesNotExist();
        assertThat(spareFiles.isSpare(directory.resolve("file5.spare"))).isFalse();
        assertThat(spareFiles.isSpare(directory.resolve("file6.spare"))).isTrue();
    }

    @Test
    void refusesSmallAndLinkedFilesAndThoseBeyondTheLimit() throws IOException {
        assertThat(tryAddFile("early", MEBIBYTE)).isFalse();
        spareFiles.releaseSurplus(3 * MEBIBYTE);
        Files.createLink(directory.resolve("linked"), directory.resolve("early"));

        assertThat(tryAddFile("small", MEBIBYTE - 1)).isFalse();
        assertThat(tryAddFile("linked", MEBIBYTE)).isFalse();
        assertThat(tryAddFile("first", 2 * MEBIBYTE)).isTrue();
        assertThat(tryAddFile("second", 2 * MEBIBYTE)).isFalse();
    }

    @Test
    void releasesAFileThatHasWaitedTooLong() throws IOException {
        spareFiles.releaseSurplus(Long.MAX_VALUE);
        tryAddFile("old", MEBIBYTE);
        nowNanos += SpareFiles.MAX_WAIT_NANOS - 1;
        tryAddFile("new", MEBIBYTE);
        assertThat(spareFiles.releaseSurplus(Long.MAX_VALUE)).isFalse();

        nowNanos++;

        assertThat(spareFiles.releaseSurplus(Long.MAX_VALUE)).isTrue();
        assertThat(spareFiles.isSpare(directory.resolve("old.spare"))).isFalse();
        assertThat(spareFiles.isSpare(directory.resolve("new.spare"))).isTrue();
    }

    private boolean tryAddFile(String name, int byteCount) throws IOException {
        return spareFiles.tryAddFile(
                Files.write(directory.resolve(name), new byte[byteCount]), directory.resolve(name + ".spare"), false);
    }
}
