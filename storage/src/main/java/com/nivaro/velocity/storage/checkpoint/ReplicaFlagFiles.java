package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Stores each {@link ReplicaFlag} that is set as an empty file, so that neither a full disk nor a bad page hides it. */
public record ReplicaFlagFiles(Path directory) {
    static String getFileName(ReplicaFlag flag) {
        return flag.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public Set<ReplicaFlag> readFlags() {
        return Arrays.stream(ReplicaFlag.values())
                .filter(flag -> !Files.notExists(directory.resolve(getFileName(flag))))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Sets flags before it clears any, so that a crash leaves a superset of the old or of the new ones. */
    public void writeFlags(Set<ReplicaFlag> flags) throws IOException {
        addFlags(flags);
        for (ReplicaFlag flag : ReplicaFlag.values()) {
            if (!flags.contains(flag)) {
                Files.deleteIfExists(directory.resolve(getFileName(flag)));
            }
        }
        Directories.syncPath(directory);
    }

    public void addFlags(Set<ReplicaFlag> flags) throws IOException {
        for (ReplicaFlag flag : flags) {
            Files.write(directory.resolve(getFileName(flag)), new byte[0]);
        }
        Directories.syncPath(directory);
    }
}
