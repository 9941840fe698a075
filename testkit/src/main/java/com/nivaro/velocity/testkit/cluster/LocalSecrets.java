package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.client.Credential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The cluster secret and the credentials of a local cluster, in a directory that only its user can read. */
public record LocalSecrets(Path clusterDirectory) {
    private static final int SECRET_BYTES = 32;

    public Path getSecretFile() {
        return getDirectory().resolve("cluster-secret");
    }

    public Path getCredentialsFile() {
        return getDirectory().resolve("credentials");
    }

    /** Returns the file with the credential that the commands use when they are given {@code --directory}. */
    public Path getAdminCredentialFile() {
        return getDirectory().resolve("admin.credential");
    }

    void createSecretIfAbsent() {
        if (!Files.exists(getSecretFile())) {
            byte[] secret = new byte[SECRET_BYTES];
            new SecureRandom().nextBytes(secret);
            writeLine(getSecretFile(), HexFormat.of().formatHex(secret));
        }
    }

    void copySecret(Path source) throws IOException {
        writeLine(getSecretFile(), Files.readString(source).strip());
    }

    void createCredentialsIfAbsent() {
        if (!Files.exists(getCredentialsFile())) {
            String secret = Credential.generate().getSecret();
            writeLine(getAdminCredentialFile(), secret);
            writeLine(getCredentialsFile(), "admin %s *=admin,hash_key".formatted(Credential.computeHash(secret)));
        }
    }

    private Path getDirectory() {
        return clusterDirectory.resolve("secrets");
    }

    private void writeLine(Path file, String line) {
        try {
            Files.createDirectories(
                    getDirectory(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Files.writeString(
                    file,
                    line + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + file, exception);
        }
    }
}
