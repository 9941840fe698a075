package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.TailStart;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The first message of a checkpoint transfer. Release 0.3.0 reads only {@code minimumIndex}, and gets nothing else, because
 * the rest needs the third feature level.
 *
 * @param tailStart the records that the receiver has, or null if it only copies files
 * @param baseDigest the digest of the checkpoint from which those records come
 * @param substituteEpoch see {@link ReceiveOptions}
 * @param provesRecords false from release 0.4.0, which is offered no records because it would not notice a missing one
 */
record TransferRequest(
        long minimumIndex,
        @Nullable TailStart tailStart,
        long baseDigest,
        OptionalLong substituteEpoch,
        boolean provesRecords) {
    /** Version 1 had no content hashes. */
    static final int FILES_VERSION = 2;

    private static final int EXTENDED_VERSION = 3;

    /** Has the same fields, and needs the fourth feature level. */
    private static final int PROVING_VERSION = 4;

    TransferRequest(long minimumIndex, @Nullable TailStart tailStart, long baseDigest, OptionalLong substituteEpoch) {
        this(minimumIndex, tailStart, baseDigest, substituteEpoch, tailStart != null);
    }

    static TransferRequest decodeRequest(byte[] message) throws IOException {
        var in = new ByteReader(message);
        int version = in.readByte();
        if (version < FILES_VERSION || version > PROVING_VERSION) {
            throw new IOException("transfer request has version=%s, expected %s to %s"
                    .formatted(version, FILES_VERSION, PROVING_VERSION));
        }
        boolean isExtended = version >= EXTENDED_VERSION;
        return new TransferRequest(
                in.readVarLong(),
                isExtended && in.readBoolean() ? TailStart.read(in) : null,
                isExtended ? in.readLong() : 0,
                isExtended && in.readBoolean() ? OptionalLong.of(in.readCounter()) : OptionalLong.empty(),
                version == PROVING_VERSION);
    }

    void sendRequest(TransferStream stream) throws IOException {
        boolean isExtended = tailStart != null || substituteEpoch.isPresent();
        var out = new ByteWriter()
                .writeByte(provesRecords ? PROVING_VERSION : isExtended ? EXTENDED_VERSION : FILES_VERSION);
        out.writeVarLong(minimumIndex);
        if (isExtended) {
            out.writeBoolean(tailStart != null);
            if (tailStart != null) {
                tailStart.write(out);
            }
            out.writeLong(baseDigest).writeBoolean(substituteEpoch.isPresent());
            substituteEpoch.ifPresent(out::writeVarLong);
        }
        stream.sendMessage(out.toByteArray());
    }
}
