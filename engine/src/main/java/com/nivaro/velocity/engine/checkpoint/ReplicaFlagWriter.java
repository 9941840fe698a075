package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a replica's stored {@link ReplicaFlag}s equal to its current ones, with one write at a time. */
final class ReplicaFlagWriter {
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final PartitionStorage storage;

    /** Null if they are unknown. */
    private @Nullable Set<ReplicaFlag> storedFlags;

    private boolean isWriting;
    private long nextWriteNanos;

    ReplicaFlagWriter(PartitionStorage storage, long nowNanos) {
        this.storage = storage;
        storedFlags = storage.getRecoveredFlags();
        nextWriteNanos = nowNanos;
    }

    boolean isIdle() {
        return !isWriting;
    }

    /** Records that other work may change the stored flags. */
    void invalidateFlags() {
        storedFlags = null;
    }

    void poll(Set<ReplicaFlag> flags, long nowNanos) {
        if (isWriting || nowNanos < nextWriteNanos || flags.equals(storedFlags)) {
            return;
        }
        Set<ReplicaFlag> writtenFlags = Set.copyOf(flags);
        isWriting = true;
        storage.writeFlags(writtenFlags, isDurable -> {
            isWriting = false;
            storedFlags = isDurable ? writtenFlags : null;
            nextWriteNanos = isDurable ? nowNanos : nowNanos + RETRY_DELAY_NANOS;
        });
    }
}
