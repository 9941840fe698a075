package com.nivaro.velocity.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EncryptedStoreTest {
    private static final int FIRST_SEGMENT_BYTES = 65_536 - 40 - 16;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, FIRST_SEGMENT_BYTES, FIRST_SEGMENT_BYTES + 1, FIRST_SEGMENT_BYTES + 65_520, 1_000_000})
    void storesNoPlaintextAndListsItsSize(int byteCount) throws IOException {
        byte[] content = "x".repeat(byteCount).getBytes(StandardCharsets.UTF_8);
        ObjectStore store = openStore(1);
        store.writeObject("files/a", output -> output.write(content));
        assertThat(store.tryCreateObject("files/b", content)).isTrue();
        assertThat(store.tryCreateObject("files/b", content)).isFalse();

        for (String name : List.of("a", "b")) {
            assertThat(openStore(1).readObject("files/" + name)).isEqualTo(content);
            assertThat(store.listObjects("files")).containsEntry(name, (long) byteCount);
            assertThat(Files.readString(directory.resolve("files/" + name), StandardCharsets.ISO_8859_1))
                    .doesNotContain("xxxxxxxx");
        }
    }

    @Test
    void detectsAChangedATruncatedAndAMovedObject() throws IOException {
        ObjectStore store = openStore(1);
        store.writeObject("a", output -> output.write(new byte[200_000]));
        byte[] stored = Files.readAllBytes(directory.resolve("a"));
        byte[] changed = stored.clone();
        changed[100_000] ^= 1;

        for (byte[] damaged : List.of(changed, Arrays.copyOf(stored, 2 * 65_536), new byte[0])) {
            Files.write(directory.resolve("a"), damaged);
            assertThatThrownBy(() -> store.readObject("a")).isInstanceOf(DamagedStoreException.class);
        }
        Files.write(directory.resolve("b"), stored);
        assertThatThrownBy(() -> store.readObject("b")).hasMessageEndingWith("b cannot be decrypted: it is damaged");
    }

    @Test
    void reportsNoDamageAfterAReadErrorOrForAnObjectWithoutEncryption() throws IOException {
        Files.writeString(directory.resolve("plain"), "x".repeat(100));
        assertThatThrownBy(() -> openStore(1).readObject("plain"))
                .isNotInstanceOf(DamagedStoreException.class)
                .hasMessageContaining("not encrypted");

        openStore(1).writeObject("a", _ -> {});
        Files.createDirectory(directory.resolve("unreadable"));
        assertThatThrownBy(() -> openStore(1).readObject("unreadable"))
                .isNotInstanceOf(DamagedStoreException.class)
                .hasMessageContaining("cannot read");
    }

    @Test
    void refusesAnotherKeyAndNoKey() throws IOException {
        ObjectStore openedEarlier = openStore(2);
        openStore(1).writeObject("a", _ -> {});

        assertThatThrownBy(() -> openStore(2)).hasMessageContaining("another key");
        assertThatThrownBy(openedEarlier::lockStore).hasMessageContaining("another key");
        assertThatThrownBy(() -> EncryptedStore.applyKey(new DirectoryStore(directory), null))
                .hasMessageContaining("give its key with --key-file");
    }

    @Test
    void createsAnAbsentDirectoryForTheFirstBackup() throws IOException {
        Path parent = directory;
        directory = parent.resolve("absent");
        var target = new BackupTarget(openStore(1));

        try (var _ = target.lockTarget()) {
            assertThat(target.listIds()).isEmpty();
        }
        assertThat(parent.resolve("absent/encryption")).exists();
    }

    @Test
    void addsNoEncryptedObjectToPlainBackups() throws IOException {
        Files.writeString(directory.resolve("20270110T080000.000Z-1.backup"), "plain");
        assertThatThrownBy(() -> openStore(1).lockStore()).hasMessageContaining("not encrypted");
        assertThat(directory.resolve("encryption")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a secret passphrase", "c2VjcmV0"})
    void refusesAKeyFileWithoutQuotingIt(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("key"), content);
        assertThatThrownBy(() -> EncryptionKey.readFile(file))
                .hasMessage(
                        "key file %s must hold 32 bytes in Base64; create one with `openssl rand -base64 32`", file);
    }

    private ObjectStore openStore(int keyByte) throws IOException {
        byte[] key = new byte[32];
        Arrays.fill(key, (byte) keyByte);
        return EncryptedStore.applyKey(new DirectoryStore(directory), new EncryptionKey(key));
    }
}
