package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A sender's offer of the records that follow the receiver's.
 *
 * @param confirmsBase whether the sender has had the {@link TransferRequest#baseDigest}
 * @param segments those of the sender, whose extents say which records must arrive
 * @param purgedOffset see {@link PurgeState}
 */
record TailOffer(boolean confirmsBase, StoredCheckpoint checkpoint, SegmentState segments, long purgedOffset) {
    /** Returns null if the sender offers only files. */
    static @Nullable TailOffer receiveOffer(TransferStream stream) throws IOException {
        var in = new ByteReader(stream.receiveParts());
        return in.hasRemaining()
                ? new TailOffer(in.readBoolean(), StoredCheckpoint.read(in), SegmentState.read(in), in.readCounter())
                : null;
    }

    /** The checkpoint's metadata can exceed the size of a message. */
    static void sendOffer(@Nullable TailOffer offer, TransferStream stream) throws IOException {
        var content = new ByteWriter();
        if (offer != null) {
            offer.checkpoint.write(content.writeBoolean(offer.confirmsBase));
            offer.segments.write(content);
            content.writeVarLong(offer.purgedOffset);
        }
        stream.sendParts(content);
    }
}
