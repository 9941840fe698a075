package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.WindowPart;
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
 * @param windowParts the window inputs since the previous cut; owned and freed by the partition
 * @param logTime the log time up to which window inputs are obsolete: that of the cut, or earlier while long windows
 *     need them; see {@code WindowSnapshots}
 * @param metadataEncoder encodes the rest of the partition's state, which replaces that of the previous cut
 */
public record CheckpointCut(
        RecordGeneration records,
        List<WindowPart> windowParts,
        long logTime,
        Supplier<byte[]> metadataEncoder,
        RecordExpiry recordExpiry,
        DigestTrail digestTrail) {
    /** Creates a cut with one part, of a partition whose digest stays 0. */
    public CheckpointCut(
            RecordGeneration records,
            List<byte[]> windowChunks,
            long windowExpiryTime,
            long logTime,
            Supplier<byte[]> metadataEncoder,
            RecordExpiry recordExpiry) {
        this(
                records,
                List.of(new WindowPart(windowChunks, windowExpiryTime)),
                logTime,
                metadataEncoder,
                recordExpiry,
                DigestTrail.EMPTY);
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

    /** Returns the chunks of all parts. */
    public List<byte[]> windowChunks() {
        return WindowPart.joinChunks(windowParts);
    }

    /** Returns the time at which all parts have expired. */
    public long windowExpiryTime() {
        return windowParts.stream().mapToLong(WindowPart::expiryTime).max().orElse(0);
    }

    public byte[] encodeMetadata() {
        return metadataEncoder.get();
    }
}
