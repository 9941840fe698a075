package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;

/** The log position of a checkpoint and the metadata of its cut. */
public record StoredCheckpoint(RecoveryPoint point, byte[] metadata) {
    static StoredCheckpoint read(ByteReader in) {
        var point = new RecoveryPoint(in.readVarLong(), in.readVarLong(), in.readSizedBytes());
        return new StoredCheckpoint(point, in.readSizedBytes());
    }

    void write(ByteWriter out) {
        out.writeVarLong(point.index()).writeVarLong(point.epoch()).writeSizedBytes(point.configuration());
        out.writeSizedBytes(metadata);
    }
}
