package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a replica stores about the age of its own disk and of its peers' disks.
 *
 * @param peerGenerations the latest known generation of each other node that has held a replica of the group
 * @param isSuspect whether this disk is known to be a copy, perhaps an old one, and has not been verified since
 * @param fileIdentity that of the last start
 */
public record GenerationState(
        GenerationHistory history,
        Map<Integer, Generation> peerGenerations,
        boolean isSuspect,
        FileIdentity fileIdentity) {

    public static GenerationState read(ByteReader reader) {
        GenerationHistory history = GenerationHistory.read(reader);
        Map<Integer, Generation> peerGenerations = new TreeMap<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            peerGenerations.put(reader.readVarInt(), Generation.read(reader));
        }
        return new GenerationState(
                history, peerGenerations, reader.readBoolean(), new FileIdentity(reader.readLong(), reader.readLong()));
    }

    public void write(ByteWriter writer) {
        history.write(writer);
        writer.writeVarLong(peerGenerations.size());
        peerGenerations.forEach((nodeId, generation) -> generation.write(writer.writeVarLong(nodeId)));
        writer.writeBoolean(isSuspect).writeLong(fileIdentity.inode()).writeLong(fileIdentity.creationNanos());
    }

    public GenerationState withHistory(GenerationHistory newHistory) {
        return new GenerationState(newHistory, peerGenerations, isSuspect, fileIdentity);
    }

    public GenerationState withSuspect(boolean newIsSuspect) {
        return new GenerationState(history, peerGenerations, newIsSuspect, fileIdentity);
    }

    public GenerationState withPeerGeneration(int nodeId, Generation generation) {
        Map<Integer, Generation> newGenerations = new TreeMap<>(peerGenerations);
        newGenerations.put(nodeId, generation);
        return new GenerationState(history, newGenerations, isSuspect, fileIdentity);
    }
}
