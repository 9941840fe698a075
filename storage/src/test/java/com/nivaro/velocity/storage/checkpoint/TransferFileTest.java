package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TransferFileTest {
    private static final int SEND_COUNT = 2000;

    @Test
    void retainsNoNativeMemoryForTheBlocksThatItHasSent(@TempDir Path directory) throws IOException {
        assumeTrue(DirectFiles.supportsDirectIo(directory));
        Path path = Files.write(directory.resolve("manifest"), new byte[3]);
        var answers = new ByteArrayOutputStream();
        var receiver = new TransferStream(InputStream.nullInputStream(), answers);
        for (int index = 0; index < SEND_COUNT; index++) {
            receiver.sendBoolean(false);
        }
        var sender =
                new TransferStream(new ByteArrayInputStream(answers.toByteArray()), OutputStream.nullOutputStream());
        var pacer = new Pacer(Long.MAX_VALUE);

        long startBytes = getResidentBytes();
        for (int index = 0; index < SEND_COUNT; index++) {
            new TransferFile("manifest", 3).sendContent(sender, path, pacer);
        }
        assertThat(getResidentBytes() - startBytes).isLessThan((long) SEND_COUNT * TransferStream.BLOCK_BYTES / 4);
    }

    private static long getResidentBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }
}
