package com.nivaro.velocity.storage.wal;

import static com.nivaro.velocity.storage.wal.WalFixture.assertEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentNamesTest {
    private static final Locale PERSIAN = Locale.forLanguageTag("fa-IR");

    @TempDir
    Path root;

    @AutoClose
    private WalFixture wal;

    @BeforeEach
    void createFixture() {
        wal = new WalFixture(root);
    }

    @Test
    void recoversEntriesUnderALocaleWithOtherDigits() throws IOException {
        Locale originalLocale = Locale.getDefault();
        Locale.setDefault(PERSIAN);
        try {
            writeEntries(40);
            assertThat(Directories.listChildren(wal.directory))
                    .allMatch(path -> path.getFileName().toString().matches("\\p{ASCII}+"));
            wal.restart();
        } finally {
            Locale.setDefault(originalLocale);
        }
        assertEntries(wal.recovered.get(0).entries(), 1, 40);
    }

    @Test
    void refusesToStartWithAnUnrecognizedFile() throws IOException {
        writeEntries(3);
        Path segment = Directories.listChildren(wal.directory).getFirst();
        Path renamed = Files.move(segment, segment.resolveSibling("segment.bak"));
        assertThatThrownBy(wal::restart).hasMessageContaining(renamed + " is not a file of the write-ahead log");

        Files.move(renamed, segment);
        wal.restart();
        assertEntries(wal.recovered.get(0).entries(), 1, 3);
    }

    @Test
    void adoptsOnlyTheLastRunOfLocalizedSegments() throws IOException {
        assumeTrue(System.getProperty("sun.jnu.encoding").equals("UTF-8"));
        Path firstRun = Files.createDirectory(root.resolve("first-run"));
        writeEntries(80);
        localizeSegments(firstRun, 1_000);
        writeEntries(40);
        localizeSegments(wal.directory, 2_000);
        for (Path path : Directories.listChildren(firstRun)) {
            Files.move(path, wal.directory.resolve(path.getFileName()));
        }

        wal.restart();
        assertEntries(wal.recovered.get(0).entries(), 1, 40);
        assertThat(root.resolve("wal.ignored")).isNotEmptyDirectory();
    }

    private void writeEntries(int entryCount) throws IOException {
        wal.restart();
        wal.verifyAll();
        wal.appendEntries(0, 1, entryCount, 1);
        wal.close();
    }

    private void localizeSegments(Path targetDirectory, long modifiedMillis) throws IOException {
        for (Path path : Directories.listChildren(wal.directory)) {
            Segment segment = Segment.parse(path, 0);
            if (segment != null) {
                String name = String.format(PERSIAN, "%010d-%016x.wal", segment.number(), segment.salt());
                Files.setLastModifiedTime(
                        Files.move(path, targetDirectory.resolve(name)), FileTime.fromMillis(modifiedMillis));
            }
        }
    }
}
