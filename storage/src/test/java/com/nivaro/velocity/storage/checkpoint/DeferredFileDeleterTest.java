package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.FileShrinker;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DeferredFileDeleterTest {
    private final SpareFiles spareFiles = new SpareFiles();

    private static final long FILE_BYTES = 3 * FileShrinker.STEP_BYTES + 1;

    @TempDir
    private Path directory;

    @Test
    void shrinksAFileInPacedStepsAndResumesAfterARestart() throws Exception {
        Path file = createStoreFile();
        try (var content = new RandomAccessFile(file.toFile(), "r")) {
            // At one byte per second, only the first step is due.
            try (var fileDeleter = createDeleter(new Pacer(1))) {
                fileDeleter.discardPath(directory.resolve("store"));
                assertThat(directory.resolve("store")).doesNotExist();
                while (content.length() == FILE_BYTES) {
                    Thread.sleep(1);
                }
            }
            assertThat(content.length()).isEqualTo(FILE_BYTES - FileShrinker.STEP_BYTES);
        }

        var pacer = new Pacer(Long.MAX_VALUE);
        try (var _ = createDeleter(pacer)) {
            waitUntilTrashIsEmpty();
        }
        assertThat(pacer.getAcquiredBytes()).isEqualTo(FILE_BYTES - FileShrinker.STEP_BYTES);
    }

    @Test
    void deletesASmallBacklogOfFilesMoreSlowly() throws Exception {
        var pacer = new Pacer(Long.MAX_VALUE);
        try (var fileDeleter = createDeleter(pacer)) {
            fileDeleter.discardPath(createStoreFile());
            waitUntilTrashIsEmpty();
        }
        assertThat(pacer.getAcquiredBytes()).isEqualTo(DeferredFileDeleter.MAX_SLOWDOWN * FILE_BYTES);
    }

    @Test
    void keepsTheContentOfAFileWithAnotherLink() throws Exception {
        Path file = createStoreFile();
        Path hardLink = Files.createLink(directory.resolve("snapshot.sst"), file);
        Path unrelated = Files.copy(file, directory.resolve("unrelated.sst"));
        Files.createSymbolicLink(file.resolveSibling("symbolic.sst"), unrelated);

        try (var fileDeleter = createDeleter(new Pacer(Long.MAX_VALUE))) {
            fileDeleter.discardPath(directory.resolve("absent"));
            fileDeleter.discardPath(directory.resolve("store"));
            waitUntilTrashIsEmpty();
        }

        assertThat(hardLink).hasSize(FILE_BYTES);
        assertThat(unrelated).hasSize(FILE_BYTES);
    }

    @Test
    void keepsASpareFileUntilItIsReusedOrExceedsTheLimit() throws Exception {
        try (DeferredFileDeleter deleter = createDeleter(new Pacer(Long.MAX_VALUE))) {
            deleter.limitSpareFiles(2L * FILE_BYTES);
            Path file = createStoreFile();
            Object fileKey = Files.getAttribute(file, "fileKey");
            deleter.discardPath(file);
            deleter.discardPath(file.getParent());
            while (Directories.listChildren(directory.resolve("trash")).size() > 1) {
                Thread.sleep(1);
            }

            Path reused = directory.resolve("reused");
            spareFiles.supplyFile(reused, FILE_BYTES);
            assertThat(reused).hasSize(FILE_BYTES);
            assertThat(Files.getAttribute(reused, "fileKey")).isEqualTo(fileKey);

            deleter.discardPath(reused);
            assertThat(directory.resolve("trash")).isNotEmptyDirectory();
            deleter.limitSpareFiles(FILE_BYTES - 1);
            waitUntilTrashIsEmpty();
        }
    }

    private DeferredFileDeleter createDeleter(Pacer pacer) throws IOException {
        return new DeferredFileDeleter(
                directory.resolve("trash"),
                spareFiles,
                pacer,
                new SplittableRandom(1),
                DeferredFileDeleter.createExecutor());
    }

    private Path createStoreFile() throws IOException {
        Path file = Files.createDirectories(directory.resolve("store/records")).resolve("1.sst");
        try (var content = new RandomAccessFile(file.toFile(), "rw")) {
            content.setLength(FILE_BYTES);
        }
        return file;
    }

    private void waitUntilTrashIsEmpty() throws IOException, InterruptedException {
        while (!Directories.listChildren(directory.resolve("trash")).isEmpty()) {
            Thread.sleep(1);
        }
    }
}
