package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * What a replica has recorded about the last run in which it was verified.
 *
 * @param silentVoterIds the voters with which it has lost contact for a long time, and which so do not know how far its
 *     disk has come
 */
public record VerifiedRun(MachineIdentity machine, List<Integer> silentVoterIds) {
    public static final VerifiedRun UNKNOWN = new VerifiedRun(MachineIdentity.UNKNOWN, List.of());

    static VerifiedRun read(ByteReader reader) {
        return new VerifiedRun(
                new MachineIdentity(reader.readLong(), reader.readLong()), reader.readList(ByteReader::readVarInt));
    }

    void write(ByteWriter writer) {
        writer.writeLong(machine.machineIdHash()).writeLong(machine.productUuidHash());
        writer.writeList(silentVoterIds, (nodeId, target) -> target.writeVarLong(nodeId));
    }
}
