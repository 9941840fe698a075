package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** The highest offset that each partition has acknowledged to this client. Only the I/O thread changes it. */
public final class WrittenOffsets {
    private final boolean readYourWrites;
    private final AtomicLongArray offsets;

    /** By partition, an offset whose loss no operator has accepted, or 0. A later write must not hide it from reads. */
    private final AtomicLongArray lostOffsets;

    private final AtomicInteger highestFeatureLevel = new AtomicInteger();

    WrittenOffsets(int partitionCount, boolean readYourWrites) {
        this.readYourWrites = readYourWrites;
        offsets = new AtomicLongArray(partitionCount);
        lostOffsets = new AtomicLongArray(partitionCount);
    }

    /** Returns whether a node has announced a feature level at which all nodes answer {@code READ_POSITION}. */
    public boolean canCheckPositions() {
        return isKnownActive(Feature.POSITION_CHECKS);
    }

    /** Returns false also if {@code feature} has been activated since a node last announced its level. */
    public boolean isKnownActive(Feature feature) {
        return highestFeatureLevel.get() >= feature.getLevel();
    }

    public void recordFeatureLevel(int featureLevel) {
        highestFeatureLevel.accumulateAndGet(featureLevel, Math::max);
    }

    void recordWrite(Position position) {
        if (position.offset() > offsets.get(position.partition())) {
            offsets.setRelease(position.partition(), position.offset());
        }
    }

    public long getOffset(int partition) {
        return offsets.get(partition);
    }

    /** Returns the offset that a stale or partial read must reflect, or 0. */
    public long getReadBound(int partition) {
        if (!readYourWrites) {
            return 0;
        }
        long lostOffset = lostOffsets.get(partition);
        return lostOffset > 0 ? lostOffset : offsets.get(partition);
    }

    /** Replaces {@code offset}, unless it is kept, by {@code currentOffset}, which covers all writes that are. */
    public void recordStatus(int partition, long offset, PositionStatus status, long currentOffset) {
        if (status != PositionStatus.KEPT) {
            offsets.compareAndSet(partition, offset, currentOffset);
        }
        if (status == PositionStatus.LOST) {
            lostOffsets.set(partition, offset);
        } else {
            lostOffsets.compareAndSet(partition, offset, 0);
        }
    }
}
