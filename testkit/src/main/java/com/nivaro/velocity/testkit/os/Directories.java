package com.nivaro.velocity.testkit.os;

import java.io.File;
import java.nio.file.Path;

/** Operations on whole directory trees. */
public final class Directories {
    private Directories() {}

    public static void deleteTree(Path directory) {
        Programs.runProgram("rm", "-rf", "--", directory.toString());
    }

    /** Replaces {@code destination} with a copy of {@code source}. */
    public static void copyTree(Path source, Path destination) {
        if (!source.toFile().isDirectory()) {
            throw new IllegalArgumentException("%s is not a directory".formatted(source));
        }
        deleteTree(destination);
        Programs.runProgram("cp", "-a", "--", source.toString(), destination.toString());
    }

    /** Returns the total length of the files under {@code path}. Files may be deleted concurrently. */
    public static long getTreeBytes(Path path) {
        File[] children = path.toFile().listFiles();
        if (children == null) {
            return path.toFile().length();
        }
        long totalBytes = 0;
        for (File child : children) {
            totalBytes += getTreeBytes(child.toPath());
        }
        return totalBytes;
    }
}
