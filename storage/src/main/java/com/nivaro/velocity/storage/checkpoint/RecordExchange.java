package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.Completeness;
import com.nivaro.velocity.storage.reconciliation.RecordQuery;
import com.nivaro.velocity.storage.reconciliation.SnapshotRecords;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Both ends of a {@link RecordQuery} on a transfer connection ({@code docs/internals/storage.md}). */
final class RecordExchange {
    /** Takes the place of the version of a {@link TransferRequest}. */
    private static final int QUERY_CODE = 128;

    private RecordExchange() {}

    /** The checkpoint from which the records of a query are. */
    record Origin(StoredCheckpoint checkpoint, boolean isProven, boolean isIntact) {
        static Origin create(Manifest manifest, boolean isIntact) {
            return new Origin(
                    Objects.requireNonNull(manifest.checkpoint()),
                    manifest.history().segments().completeness() == Completeness.PROVEN,
                    isIntact);
        }
    }

    /** {@code minimumIndex} is the lowest acceptable log index of the source's checkpoint. */
    record Request(long minimumIndex, RecordQuery query) {
        /** Returns null if {@code message} is a request of another kind. */
        static @Nullable Request decodeRequest(byte[] message) {
            var reader = new ByteReader(message);
            return reader.readByte() == QUERY_CODE ? new Request(reader.readCounter(), RecordQuery.read(reader)) : null;
        }
    }

    /** Returns null if the source has no suitable checkpoint. */
    static @Nullable Origin requestRecords(TransferStream stream, Request request, SnapshotRecords.Visitor visitor)
            throws IOException {
        var message = new ByteWriter().writeByte(QUERY_CODE).writeVarLong(request.minimumIndex);
        request.query.write(message);
        stream.sendMessage(message.toByteArray());
        var header = new ByteReader(stream.receiveParts());
        if (!header.hasRemaining()) {
            return null;
        }
        var origin = new Origin(StoredCheckpoint.read(header), header.readBoolean(), true);
        for (var batch = new ByteReader(stream.receiveMessage());
                batch.readBoolean();
                batch = new ByteReader(stream.receiveMessage())) {
            while (batch.hasRemaining()) {
                visitor.visitRecord(batch.readSizedBytes(), batch.readSizedBytes());
            }
        }
        return origin;
    }

    static void sendRefusal(TransferStream stream) throws IOException {
        stream.sendParts(new ByteWriter());
    }

    /** {@code directory} is a snapshot. */
    static void sendRecords(TransferStream stream, RecordQuery query, Path directory, int partition, Pacer pacer)
            throws IOException {
        Manifest manifest = Manifest.readFrom(directory, partition);
        if (manifest.checkpoint() == null) {
            sendRefusal(stream);
            return;
        }
        Origin origin = Origin.create(manifest, true);
        var header = new ByteWriter();
        origin.checkpoint.write(header);
        stream.sendParts(header.writeBoolean(origin.isProven));
        ByteWriter batch = new ByteWriter().writeBoolean(true);
        var sender = new SnapshotRecords.Visitor() {
            @Override
            public void visitRecord(byte[] key, byte[] value) throws IOException {
                if (batch.writeSizedBytes(key).writeSizedBytes(value).getSize() >= TransferStream.BLOCK_BYTES) {
                    endSegment();
                }
            }

            // An empty batch keeps the other end from a timeout.
            @Override
            public void endSegment() throws IOException {
                stream.sendMessage(batch.getArray(), batch.getSize());
                batch.clear();
                batch.writeBoolean(true);
            }
        };
        try (var records = new SnapshotRecords(directory, manifest.history().segments(), pacer)) {
            query.selectRecords(records, sender);
        }
        sender.endSegment();
        stream.sendBoolean(false);
    }
}
