package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.request.PreparedErasure;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.state.Erasures;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writes of a key out of the log after its erasure, during one epoch of an owner. Replicas drop the key's records
 * and windows at different times, so they would not agree on the result of such a write.
 */
final class ErasureGuard {
    private final PartitionState state;

    /** Includes those that are logged but not applied, which can still be lost. */
    private Tombstones pending = Tombstones.EMPTY;

    ErasureGuard(PartitionState state) {
        this.state = state;
    }

    /** Returns null if {@code write} may be logged now. */
    @Nullable
    VelocityException findRefusal(PreparedWrite write) {
        Tombstones applied = state.getTombstones();
        if (!applied.isEmpty() && write.hasErasedKey(applied)) {
            return Erasures.createRefusal();
        }
        return !pending.isEmpty() && write.hasErasedKey(pending)
                ? new VelocityException(ErrorCode.OVERLOADED, "an erasure of the key is being committed")
                : null;
    }

    /** Must get each write that is logged. */
    void observeWrite(PreparedWrite write) {
        if (write instanceof PreparedErasure erasure
                && !pending.contains(erasure.tombstone())
                && !state.getTombstones().contains(erasure.tombstone())) {
            pending = pending.withEntry(new Tombstones.Entry(erasure.tombstone(), 0, 0));
        }
    }

    /** They are applied in order, and each is removed with the last one, so that an entry costs no scan. */
    void removeAppliedTombstones() {
        if (!pending.isEmpty()
                && state.getTombstones()
                        .contains(pending.listEntries().getLast().tombstone())) {
            pending = Tombstones.EMPTY;
        }
    }
}
