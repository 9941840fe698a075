package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Names the file that a step of maintenance writes as the next generation of another, and keeps it from deletion meanwhile. */
final class SuccessorFiles {
    private final RandomGenerator saltSource;
    private volatile @Nullable String pendingName;

    /** No attempt reuses the name of a failed one, whose file may be awaiting deletion. */
    private int lastGeneration;

    SuccessorFiles(RandomGenerator saltSource) {
        this.saltSource = saltSource;
    }

    /** Returns the name of the file that a step may be writing, or null. Thread-safe. */
    @Nullable
    String getPendingName() {
        return pendingName;
    }

    /** Returns an empty file, which is pending until {@link #releaseFile}. No other may be pending. */
    BlockFile reserveFile(BlockFile source) {
        lastGeneration = Math.max(lastGeneration, source.generation()) + 1;
        BlockFile target = source.createSuccessor(lastGeneration, saltSource.nextLong());
        pendingName = target.getName();
        return target;
    }

    /** A repetition has no effect, also after the next {@link #reserveFile}. */
    void releaseFile(BlockFile target) {
        if (target.getName().equals(pendingName)) {
            pendingName = null;
        }
    }
}
