package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CredentialFileTest {
    @Test
    void readsAFileWithAByteOrderMarkAndNamesTheEncodingOfAnother(@TempDir Path directory) throws IOException {
        String secret = Credential.generate().getSecret();
        Path file = Files.writeString(directory.resolve("credential"), "\ufeff" + secret + "\r\n");
        assertThat(Credential.fromFile(file).getSecret()).isEqualTo(secret);

        Files.writeString(file, secret, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> Credential.fromFile(file)).hasMessageContaining("UTF-8");
    }
}
