package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.DigestTrail;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.record.RecordGeneration;
import java.util.List;
import java.util.function.Supplier;

/**
 * What changed in a partition between two checkpoints. Nothing in it is modified after construction, so any thread may
 * read it until the partition completes the checkpoint.
 *
 * @param records the records written since the previous cut; owned and closed by the partition
 * @param windowChunks opaque window inputs since the previous cut, at most 1 MiB each, replayed in order at start;
 *     owned and freed by the partition
 * @param windowExpiryTime {@code windowChunks} can be deleted once the {@code logTime} of a cut reaches this
 * @param logTime the log time up to which window inputs are obsolete: that of the cut, or earlier while long windows
 *     need them; see {@code WindowSnapshots}
 * @param metadataEncoder encodes the rest of the partition's state, which replaces that of the previous cut
 */
public record CheckpointCut(
        RecordGeneration records,
        List<byte[]> windowChunks,
        long windowExpiryTime,
        long logTime,
        Supplier<byte[]> metadataEncoder,
        RecordExpiry recordExpiry,
        DigestTrail digestTrail) {
    /** Creates a cut of a partition whose digest stays 0. */
    public CheckpointCut(
            RecordGeneration records,
            List<byte[]> windowChunks,
            long windowExpiryTime,
            long logTime,
            Supplier<byte[]> metadataEncoder,
            RecordExpiry recordExpiry) {
        this(records, windowChunks, windowExpiryTime, logTime, metadataEncoder, recordExpiry, DigestTrail.EMPTY);
    }

    /** Creates a cut whose records never expire. */
    public CheckpointCut(
            RecordGeneration records,
            List<byte[]> windowChunks,
            long windowExpiryTime,
            long logTime,
            Supplier<byte[]> metadataEncoder) {
        this(records, windowChunks, windowExpiryTime, logTime, metadataEncoder, RecordExpiry.NONE);
    }

    public byte[] encodeMetadata() {
        return metadataEncoder.get();
    }
}
