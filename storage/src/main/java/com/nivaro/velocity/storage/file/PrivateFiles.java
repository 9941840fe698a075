package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Creates files and directories that only their owner can access, whatever the umask of the process. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> DIRECTORY_MODE = PosixFilePermissions.fromString("rwx------");
    private static final Set<PosixFilePermission> FILE_MODE = PosixFilePermissions.fromString("rw-------");

    private PrivateFiles() {}

    /** Creates {@code directory} and its missing parents. An existing directory keeps its mode. */
    public static Path createDirectories(Path directory) throws IOException {
        return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_MODE));
    }

    /** Creates {@code directory}, whose parent must exist. */
    public static Path createDirectory(Path directory) throws IOException {
        return Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_MODE));
    }

    /** Creates an empty {@code file}, unless it exists. */
    public static Path createFileIfAbsent(Path file) throws IOException {
        Files.newByteChannel(
                        file,
                        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                        PosixFilePermissions.asFileAttribute(FILE_MODE))
                .close();
        return file;
    }

    /** Restricts {@code path} if it exists and grants access to all users, as release 0.1.0 did. */
    public static void restrictIfPublic(Path path) throws IOException {
        if (Files.exists(path) && Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_READ)) {
            try {
                Files.setPosixFilePermissions(path, Files.isDirectory(path) ? DIRECTORY_MODE : FILE_MODE);
            } catch (FileSystemException refusal) {
                // The path has another owner, or its file system has fixed modes, as many network shares do.
                LoggerFactory.getLogger(PrivateFiles.class)
                        .warn("all users can read {}, and its mode cannot be changed: {}", path, refusal.getReason());
            }
        }
    }
}
