package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointAncestry;
import java.util.OptionalLong;

/**
 * What a receiver of a checkpoint accepts and reuses.
 *
 * @param minimumIndex the lowest acceptable log index of the sender's checkpoint
 * @param ancestry decides whether the sender's records can be appended to those that the receiver has
 * @param trustsOwnRecords false if the replica's state may differ from that of its peers
 * @param substituteEpoch present if replication has named another sender. This one must then be intact and undisputed, and
 *     have a checkpoint of that epoch or a later one.
 */
public record ReceiveOptions(
        long minimumIndex, CheckpointAncestry ancestry, boolean trustsOwnRecords, OptionalLong substituteEpoch) {
    public ReceiveOptions(long minimumIndex, CheckpointAncestry ancestry, boolean trustsOwnRecords) {
        this(minimumIndex, ancestry, trustsOwnRecords, OptionalLong.empty());
    }

    /** Returns options with which only whole files are copied. */
    public static ReceiveOptions createForFiles(long minimumIndex) {
        return new ReceiveOptions(minimumIndex, CheckpointAncestry.UNKNOWN, false);
    }

    ReceiveOptions withMinimumIndex(long index) {
        return new ReceiveOptions(index, ancestry, trustsOwnRecords, substituteEpoch);
    }
}
