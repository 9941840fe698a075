package com.nivaro.velocity.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialStoreTest {
    private static final String SECRET = Credential.generate().getSecret();
    private static final String HASH = Credential.computeHash(SECRET);

    @TempDir
    Path directory;

    @Test
    void combinesRolesOfStreamAndWildcard() throws IOException {
        Principal principal = openStore("# comment\r\n\r\nweb HASH a=append b=admin *=read # comment\r\n")
                .findPrincipal(HASH);
        assertThat(principal.isAllowed(Access.APPEND_TO_STREAM, "a")).isTrue();
        assertThat(principal.isAllowed(Access.READ_STREAM, "a")).isTrue();
        assertThat(principal.isAllowed(Access.DECIDE_ON_STREAM, "a")).isFalse();
        assertThat(principal.isAllowed(Access.DECIDE_ON_STREAM, "b")).isTrue();
        assertThat(principal.isAllowed(Access.APPEND_TO_STREAM, "c")).isFalse();
        assertThat(principal.isAllowed(Access.ADMINISTER_CLUSTER, "b")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "web HASH, expected NAME HASH",
        "web SECRET *=read, the hash must be",
        "SECRET HASH *=read, a name must be",
        "web HASH SECRET, a grant must be",
        "web HASH *=write, a role must be",
        "'web HASH *=read\nother HASH *=admin', same name or hash"
    })
    void namesTheInvalidLineWithoutQuotingIt(String text, String expectedMessage) {
        assertThatThrownBy(() -> openStore("\n" + text))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageMatching(".*credentials:[23]: .*")
                .hasMessageNotContaining(SECRET);
    }

    @Test
    void keepsCredentialsWhileTheFileIsInvalidOrBeingWritten() throws IOException {
        CredentialStore store = openStore("web HASH *=read");
        writeFile("web HASH");
        store.reloadFile();
        store.reloadFile();
        writeFile("");
        store.reloadFile();
        assertThat(store.findPrincipal(HASH)).isNotNull();
        store.reloadFile();
        assertThat(store.findPrincipal(HASH)).isNull();
    }

    @Test
    void appliesTheRevocationsOfAFileWithAMistakeInAnotherLine() throws IOException {
        List<String> hashes = Stream.generate(
                        () -> Credential.computeHash(Credential.generate().getSecret()))
                .limit(3)
                .toList();
        String validText =
                "web HASH *=read\nformer %s *=read\nscorer %s *=admin\n".formatted(hashes.get(0), hashes.get(1));
        CredentialStore store = openStore(validText);

        writeFile("web mistyped *=read\n# former %s *=read\nscorer %s *=read\nadded %s *=read\n"
                .formatted(hashes.toArray()));
        store.reloadFile();
        store.reloadFile();

        assertThat(store.findPrincipal(HASH)).isNotNull();
        assertThat(store.findPrincipal(hashes.get(0))).isNull();
        assertThat(store.findPrincipal(hashes.get(1)).isAllowed(Access.ADMINISTER_CLUSTER, "a"))
                .isFalse();
        assertThat(store.findPrincipal(hashes.get(2))).isNull();

        writeFile(validText);
        store.reloadFile();
        store.reloadFile();
        assertThat(store.findPrincipal(hashes.get(0))).isNotNull();

        for (String text : List.of("the content of another file\n", "web HASH *=read\nformer sha256:0")) {
            writeFile(text);
            store.reloadFile();
            store.reloadFile();
            assertThat(store.findPrincipal(hashes.get(1))).isNotNull();
        }
    }

    private CredentialStore openStore(String text) throws IOException {
        return new CredentialStore(writeFile(text), new AuditLog(null, 1, 0));
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(
                directory.resolve("credentials"), text.replace("HASH", HASH).replace("SECRET", SECRET));
    }
}
