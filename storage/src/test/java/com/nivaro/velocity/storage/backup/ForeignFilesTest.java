package com.nivaro.velocity.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ForeignFilesTest {
    @Test
    void refusesANewTargetWhoseFileABackupWouldReplace(@TempDir Path target) throws IOException {
        Path file = Files.writeString(target.resolve("sources"), "a list of the user");

        assertThatThrownBy(() -> new BackupTarget(target).lockTarget().close())
                .hasMessageContaining("would replace " + file);
        assertThat(target.toFile().list()).containsExactly("sources");
    }
}
