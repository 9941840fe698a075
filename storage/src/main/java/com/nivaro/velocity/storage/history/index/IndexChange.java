package com.nivaro.velocity.storage.history.index;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A new run or a merge step whose files are written and synced, but not their directory. Not thread-safe. */
public final class IndexChange implements AutoCloseable {
    private final UnaryOperator<IndexState> transition;
    private final SliceRegistry registry;
    private @Nullable OpenSlice slice;

    IndexChange(UnaryOperator<IndexState> transition, SliceRegistry registry, @Nullable OpenSlice slice) {
        this.transition = transition;
        this.registry = registry;
        this.slice = slice;
    }

    /** Returns {@code state} with this change. Runs may have been added or dropped since the change was prepared. */
    public IndexState applyTo(IndexState state) {
        return transition.apply(state);
    }

    /** Must follow {@link RunIndex#publish}, or the failure that prevented it. */
    @Override
    public void close() {
        if (slice != null) {
            registry.releaseSlice(slice);
            slice = null;
        }
    }
}
