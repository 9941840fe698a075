package com.nivaro.velocity.testkit.os;

import java.io.File;
import java.nio.file.Path;

/** Operations on whole directory trees. */
public final class Directories {
    private Directories() {}

    public static void deleteTree(Path directory) {
        Programs.runProgram("rm", "-rf", "--", directory.toString());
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
