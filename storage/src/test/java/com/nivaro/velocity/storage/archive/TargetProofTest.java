package com.nivaro.velocity.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TargetProofTest {
    @TempDir
    Path directory;

    private Path original;
    private TargetProof proof;
    private long token;

    @BeforeEach
    void createProof() throws IOException {
        original = Files.createDirectory(directory.resolve("original"));
        proof = new TargetProof(new DirectoryStore(original));
        String markerId = proof.adoptTarget();
        proof.replaceAllNonces(1);
        token = proof.readToken(markerId, 1);
    }

    @Test
    void provesATokenUntilItsNonceIsReplacedAlsoUnderAnotherPath() throws IOException {
        proof.replaceNonce(0, 2, "");
        var renamed = new TargetProof(new DirectoryStore(Files.move(original, directory.resolve("renamed"))));
        assertThat(renamed.findSlot(token)).isEqualTo(1);
        assertThat(renamed.isCopy()).isFalse();

        renamed.replaceNonce(1, 3, "");
        assertThat(renamed.findSlot(token)).isEqualTo(TargetProof.NO_SLOT);
    }

    @Test
    void provesNothingInACopyAtAnotherOrTheSamePath() throws IOException {
        Path copy = copyFiles(original, directory.resolve("copy"));
        assertThat(new TargetProof(new DirectoryStore(copy)).findSlot(token)).isEqualTo(TargetProof.NO_SLOT);
        assertThat(proof.findSlot(token)).isEqualTo(1);

        Directories.deleteRecursively(original);
        Files.move(copy, original);
        assertThat(proof.findSlot(token)).isEqualTo(TargetProof.NO_SLOT);
        assertThat(proof.isCopy()).isTrue();

        var _ = proof.adoptTarget();
        assertThat(proof.isCopy()).isFalse();
        assertThat(proof.findSlot(token)).isEqualTo(TargetProof.NO_SLOT);
    }

    @Test
    void recognizesACopyByHardLinks() throws IOException {
        Path copy = Files.createDirectories(directory.resolve("copy/follower"));
        for (Path file : Directories.listChildren(original.resolve("follower"))) {
            Files.createLink(copy.resolve(file.getFileName()), file);
        }
        var copiedProof = new TargetProof(new DirectoryStore(directory.resolve("copy")));
        assertThat(copiedProof.isCopy()).isTrue();
        assertThat(copiedProof.findSlot(token)).isEqualTo(TargetProof.NO_SLOT);
        assertThat(proof.isCopy()).isFalse();
    }

    @Test
    void provesNothingWithANonceThatIsCopiedBack() throws IOException {
        Path copy = copyFiles(original, directory.resolve("copy"));
        proof.replaceNonce(1, 2, "");
        Files.write(original.resolve("follower/nonce-1"), Files.readAllBytes(copy.resolve("follower/nonce-1")));
        assertThat(proof.findSlot(token)).isEqualTo(TargetProof.NO_SLOT);
    }

    @Test
    void readsTheAnnotationOfTheNewestIntactNonce() throws IOException {
        proof.replaceNonce(1, 2, "older");
        proof.replaceNonce(0, 3, "newer");
        assertThat(proof.readAnnotation()).isEqualTo("newer");
        assertThat(proof.readSequenceHint()).isEqualTo(3);

        Path nonce = original.resolve("follower/nonce-0");
        Files.writeString(nonce, Files.readString(nonce).replace("newer", "never"));
        assertThat(proof.readAnnotation()).isEqualTo("older");
        assertThat(proof.readSequenceHint()).isEqualTo(1);

        proof.replaceAllNonces(4);
        assertThat(proof.readAnnotation()).isEqualTo("older");
    }

    private static Path copyFiles(Path source, Path destination) throws IOException {
        Files.createDirectories(destination.resolve("follower"));
        for (String name : List.of("marker", "marker-id", "nonce-0", "nonce-1")) {
            Files.copy(
                    source.resolve("follower").resolve(name),
                    destination.resolve("follower").resolve(name),
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
        return destination;
    }
}
