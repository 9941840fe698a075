package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.StandardOutput;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.server.config.ChecksummedFile;
import com.nivaro.velocity.server.config.TextFiles;
import com.nivaro.velocity.server.security.CredentialEntry;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Edits a credentials file. It contacts no node: nodes notice the change themselves. */
@Command(name = "credential", description = "Create, list and revoke the credentials in a credentials file.")
public final class CredentialCommand {
    /** Names the credentials file. */
    static final class FileOptions {
        @Option(names = "--file", paramLabel = "F", description = "The credentials_file of a node.")
        private @Nullable Path file;

        @Option(names = "--directory", paramLabel = "D", description = "The directory of a local cluster.")
        private @Nullable Path directory;

        Path getFile() {
            if (file != null && directory == null) {
                return file;
            }
            if (directory != null && file == null) {
                Path clusterFile = new LocalSecrets(directory).getCredentialsFile();
                if (!Files.exists(clusterFile)) {
                    throw new IllegalArgumentException(
                            "%s does not exist; start the cluster with --auth".formatted(clusterFile));
                }
                return clusterFile;
            }
            throw new IllegalArgumentException("give exactly one of --directory and --file");
        }
    }

    @Command(name = "create", description = "Add the hash of a new credential, and print the credential once.")
    void createCredential(
            @Parameters(index = "0", paramLabel = "NAME", description = "Appears in the audit log.") String name,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "STREAM=ROLE,...",
                            description =
                                    "Roles are append, read, decide, list, export, erase, admin and hash_key. The stream * means all.")
                    List<String> grants,
            @Mixin FileOptions options)
            throws IOException {
        Credential credential = Credential.generate();
        CredentialEntry entry = new CredentialEntry(name, Credential.computeHash(credential.getSecret()), grants);
        editFile(
                options.getFile(),
                lines -> {
                    if (lines.stream().anyMatch(line -> CredentialEntry.declaresName(line, name))) {
                        throw new IllegalArgumentException("credential '%s' exists already".formatted(name));
                    }
                    lines.add(entry.formatLine());
                },
                () -> {
                    System.out.println(credential.getSecret());
                    StandardOutput.requireWritten("no credential has been created");
                });
    }

    @Command(name = "list", description = "Print the name and the roles of each credential.")
    void listCredentials(@Mixin FileOptions options) throws IOException {
        Path file = options.getFile();
        CredentialEntry.parseFile(TextFiles.readText(file), file.toString())
                .forEach(entry -> System.out.println(entry.name() + " " + String.join(" ", entry.grants())));
    }

    @Command(name = "revoke", description = "Remove a credential. Nodes close its connections within a second.")
    void revokeCredential(@Parameters(paramLabel = "NAME") String name, @Mixin FileOptions options) throws IOException {
        editFile(
                options.getFile(),
                lines -> {
                    if (!lines.removeIf(line -> CredentialEntry.declaresName(line, name))) {
                        throw new IllegalArgumentException(
                                "there is no credential with that name; see `credential list`");
                    }
                },
                () -> {});
    }

    /** Keeps comments and the file's permissions. The lock keeps a concurrent edit from undoing a revocation. */
    private static void editFile(Path file, Consumer<List<String>> edit, Runnable beforeCommit) throws IOException {
        // Files.exists is false after an I/O error too, and the other credentials would then be dropped.
        boolean exists = !Files.notExists(file);
        Path target = exists ? file.toRealPath() : file;
        try (FileChannel lockChannel =
                FileChannel.open(Path.of(target + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockChannel.lock();
            Path temporaryFile = Path.of(target + ".tmp");
            List<String> lines = new ArrayList<>(
                    Files.notExists(target)
                            ? List.of()
                            : TextFiles.readText(target).lines().toList());
            edit.accept(lines);
            CredentialEntry.parseFile(String.join("\n", lines), file.toString());
            if (exists) {
                Files.copy(
                        target, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
            }
            try {
                Files.write(temporaryFile, lines);
                beforeCommit.run();
                ChecksummedFile.moveDurably(temporaryFile, target);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        }
    }
}
