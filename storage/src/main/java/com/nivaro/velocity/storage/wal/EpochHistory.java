package com.nivaro.velocity.storage.wal;

import java.util.Map;
import java.util.TreeMap;

/** The epoch of each index of a log, stored as one map entry per change of epoch. Not thread-safe. */
final class EpochHistory {
    private static final long UNKNOWN_EPOCH = -1;

    private final TreeMap<Long, Long> epochByFirstIndex = new TreeMap<>();
    private long lastIndex;
    private long lastEpoch;

    EpochHistory() {
        restartAt(0, 0);
    }

    EpochHistory copy() {
        EpochHistory copy = new EpochHistory();
        copy.restartAt(lastIndex, lastEpoch);
        copy.epochByFirstIndex.clear();
        copy.epochByFirstIndex.putAll(epochByFirstIndex);
        return copy;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastEpoch() {
        return lastEpoch;
    }

    boolean contains(long index, long epoch) {
        if (index >= lastIndex) {
            return index == lastIndex && epoch == lastEpoch;
        }
        return epoch != UNKNOWN_EPOCH && findEpoch(index) == epoch;
    }

    void restartAt(long index, long epoch) {
        epochByFirstIndex.clear();
        epochByFirstIndex.put(index, epoch);
        lastIndex = index;
        lastEpoch = epoch;
    }

    void truncateAfter(long index) {
        if (index != lastIndex) {
            long epoch = findEpoch(index);
            if (index > lastIndex || epoch == UNKNOWN_EPOCH) {
                throw new IllegalStateException("index=%s is outside the log from %s to %s"
                        .formatted(index, epochByFirstIndex.firstKey(), lastIndex));
            }
            epochByFirstIndex.tailMap(index, false).clear();
            lastIndex = index;
            lastEpoch = epoch;
        }
    }

    void appendEpoch(long epoch) {
        lastIndex++;
        if (epoch != lastEpoch) {
            epochByFirstIndex.put(lastIndex, epoch);
            lastEpoch = epoch;
        }
    }

    private long findEpoch(long index) {
        Map.Entry<Long, Long> run = epochByFirstIndex.floorEntry(index);
        return run == null ? UNKNOWN_EPOCH : run.getValue();
    }
}
