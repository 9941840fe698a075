package com.nivaro.velocity.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.TextFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialEncodingTest {
    /** Status calls a file unreadable, and not malformed, if its failure has an I/O error as the cause. */
    @Test
    void namesTheFirstLineThatIsNotUtf8(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("credentials"), "# callers\n# caf\u00e9\n", StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> new CredentialStore(file, null))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("line 2 of " + file + " is not valid UTF-8")
                .hasNoCause();
    }

    @Test
    void takesAByteOrderMarkForNoPartOfTheFirstName(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("credentials"), "\ufeffpayments");

        assertThat(TextFiles.readText(file)).isEqualTo("payments");
    }
}
