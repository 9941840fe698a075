package com.nivaro.velocity.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalPathsTest {
    @ParameterizedTest
    @ValueSource(strings = {"backup-2027-01-10T03:00:00Z/files", "./s3:/bucket", "/mnt/host:backups", "name@2027"})
    void acceptsALocalNameWithAColonOrAnAtSign(String text) {
        assertThat(LocalPaths.parsePath(text)).isEqualTo(Path.of(text));
    }
}
