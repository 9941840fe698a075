package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.DigestTrail;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestFilesTest {
    private DigestFiles files;

    @BeforeEach
    void createFiles(@TempDir Path directory) {
        files = new DigestFiles(directory.resolve("digests"));
    }

    @Test
    void keepsTheValuesFromTheStartOfAnAbsenceUntilThePeerHasReturned() throws IOException {
        for (long digest = 1; digest <= 9; digest++) {
            appendDigest(digest, DigestFiles.FILE_BYTES, digest > 3);
        }
        assertThat(listDigests()).containsExactly(2L, 3L, 8L, 9L);

        appendDigest(10, Long.BYTES, false);
        assertThat(listDigests()).containsExactly(9L, 10L);
    }

    @Test
    void appendsAfterATornValue() throws IOException {
        appendDigest(1, Long.BYTES, false);
        Files.write(Directories.listChildren(files.directory()).getFirst(), new byte[3], StandardOpenOption.APPEND);
        appendDigest(2, Long.BYTES, false);

        assertThat(listDigests()).containsExactly(1L, 2L);
    }

    private void appendDigest(long digest, int trailBytes, boolean hasAbsentPeer) throws IOException {
        byte[] values = new byte[trailBytes];
        LittleEndian.putLong(values, trailBytes - Long.BYTES, digest);
        files.appendTrail(new DigestTrail(values, hasAbsentPeer));
    }

    private List<Long> listDigests() {
        return LongStream.rangeClosed(1, 10)
                .filter(files::containsDigest)
                .boxed()
                .toList();
    }
}
