package com.nivaro.velocity.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StagingDirectoryTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesTheFilesOfACheckpointAtSigtermOrInTheNextProcess(boolean isKilled) throws Exception {
        Process first = startProcess();
        assertThat(directory).isNotEmptyDirectory();
        if (isKilled) {
            first.destroyForcibly().waitFor();
            Process next = startProcess();
            next.getOutputStream().close();
            next.waitFor();
        } else {
            first.toHandle().destroy();
            first.waitFor();
        }
        assertThat(directory).isEmptyDirectory();
    }

    /** Keeps a checkpoint's directory until its input ends. */
    static void main(String[] arguments) throws IOException {
        try (var links = CheckpointLinks.createLinks(new BackupTarget(Path.of("unused")), 0, List.of())) {
            Files.writeString(links.directory().resolve("manifest"), "plaintext");
            System.out.println("created");
            System.in.readAllBytes();
        }
    }

    private Process startProcess() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(process.inputReader().readLine()).isEqualTo("created");
        return process;
    }
}
