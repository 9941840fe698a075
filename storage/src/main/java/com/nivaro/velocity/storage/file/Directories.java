package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Directory operations that {@link Files} lacks. */
public final class Directories {
    private Directories() {}

    /** As {@link Files#exists}, but throws {@link UncheckedIOException} if an error leaves the answer unknown. */
    public static boolean checkExistence(Path path) {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot determine whether %s exists".formatted(path), failure);
        }
    }

    /** Makes a file's content, or a directory's entries, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Makes the entry of {@code directory} durable, unless its parent is unreadable, as when another user has created it there. */
    public static void syncParent(Path directory) throws IOException {
        try {
            syncPath(directory.resolve(".."));
        } catch (AccessDeniedException _) {
            // Only a user who can read a directory can sync it.
        }
    }

    /** Renames {@code source} to its sibling {@code target} atomically and durably. */
    public static void renameDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(target.resolveSibling("."));
    }

    public static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.sorted().toList();
        } catch (UncheckedIOException failure) {
            throw Objects.requireNonNull(failure.getCause());
        }
    }

    public static void deleteRecursively(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            deleteChildrenExcept(path, Set.of());
        }
        Files.deleteIfExists(path);
    }

    public static void deleteChildrenExcept(Path directory, Set<String> retainedNames) throws IOException {
        for (Path child : listChildren(directory)) {
            if (!retainedNames.contains(child.getFileName().toString())) {
                deleteRecursively(child);
            }
        }
    }
}
