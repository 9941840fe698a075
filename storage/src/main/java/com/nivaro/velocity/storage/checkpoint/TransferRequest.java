package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.TailStart;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The first message of a checkpoint transfer.
 *
 * @param tailStart the records that the receiver has, or null if it only copies files. Release 0.3.0 cannot read one, and
 *     gets none, because no checkpoint {@linkplain CheckpointAncestry#canBeContinued can be continued} while it may run.
 */
record TransferRequest(long minimumIndex, @Nullable TailStart tailStart) {
    /** Version 1 had no content hashes. */
    static final int FILES_VERSION = 2;

    static final int RECORDS_VERSION = 3;

    static TransferRequest receiveRequest(TransferStream stream) throws IOException {
        var in = new ByteReader(stream.receiveMessage());
        int version = in.readByte();
        if (version != FILES_VERSION && version != RECORDS_VERSION) {
            throw new IOException("transfer request has version=%s, expected %s or %s"
                    .formatted(version, FILES_VERSION, RECORDS_VERSION));
        }
        return new TransferRequest(in.readVarLong(), version == RECORDS_VERSION ? TailStart.read(in) : null);
    }

    void sendRequest(TransferStream stream) throws IOException {
        var out = new ByteWriter().writeByte(tailStart == null ? FILES_VERSION : RECORDS_VERSION);
        out.writeVarLong(minimumIndex);
        if (tailStart != null) {
            tailStart.write(out);
        }
        stream.sendMessage(out.toByteArray());
    }
}
