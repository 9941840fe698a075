package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sender's offer of the records that follow the receiver's.
 *
 * @param storedBytes their size in the sender's segments
 * @param confirmsBase whether the sender has had the {@link TransferRequest#baseDigest}
 */
record TailOffer(long storedBytes, boolean confirmsBase, StoredCheckpoint checkpoint) {
    /** Returns null if the sender offers only files. */
    static @Nullable TailOffer receiveOffer(TransferStream stream) throws IOException {
        var content = new ByteWriter();
        while (stream.receiveBoolean()) {
            content.writeBytes(stream.receiveMessage());
        }
        var in = new ByteReader(content.toByteArray());
        return in.hasRemaining() ? new TailOffer(in.readCounter(), in.readBoolean(), StoredCheckpoint.read(in)) : null;
    }

    /** The checkpoint's metadata can exceed the size of a message. */
    static void sendOffer(@Nullable TailOffer offer, TransferStream stream) throws IOException {
        var content = new ByteWriter();
        if (offer != null) {
            offer.checkpoint.write(content.writeVarLong(offer.storedBytes).writeBoolean(offer.confirmsBase));
        }
        for (int offset = 0; offset < content.getSize(); offset += TransferStream.BLOCK_BYTES) {
            stream.sendBoolean(true);
            stream.sendMessage(Arrays.copyOfRange(
                    content.getArray(), offset, Math.min(content.getSize(), offset + TransferStream.BLOCK_BYTES)));
        }
        stream.sendBoolean(false);
    }
}
