package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The generations through which one disk has passed. A disk that lacks a generation of its replica is an old copy.
 *
 * @param baseNumber every generation up to this number counts as contained. It rises only to a number that a peer has
 *     stored, so a copy that restarts alone does not come to contain the generations of another copy
 * @param ids those of the generations from {@code baseNumber + 1} on; never empty
 */
public record GenerationHistory(long baseNumber, List<Long> ids) {
    /** Further starts without a verification replace the last id, after which a peer may report the disk as old. */
    public static final int MAX_ID_COUNT = 64;

    public GenerationHistory {
        if (ids.isEmpty() || ids.size() > MAX_ID_COUNT) {
            throw new MalformedDataException(
                    "generation history has idCount=%s, outside 1..%s".formatted(ids.size(), MAX_ID_COUNT));
        }
    }

    /** Returns a history whose only explicit generation follows {@code baseNumber}. */
    public static GenerationHistory startAfter(long baseNumber, long id) {
        return new GenerationHistory(baseNumber, List.of(id));
    }

    public static GenerationHistory read(ByteReader reader) {
        return new GenerationHistory(reader.readCounter(), reader.readList(ByteReader::readLong));
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(baseNumber).writeList(ids, (id, target) -> target.writeLong(id));
    }

    public Generation getLatest() {
        return new Generation(baseNumber + ids.size(), ids.getLast());
    }

    public boolean contains(Generation generation) {
        long index = generation.number() - baseNumber - 1;
        return index < 0 || (index < ids.size() && ids.get((int) index) == generation.id());
    }

    public GenerationHistory appendGeneration(long id) {
        List<Long> newIds = new ArrayList<>(ids.subList(0, Math.min(ids.size(), MAX_ID_COUNT - 1)));
        newIds.add(id);
        return new GenerationHistory(baseNumber, List.copyOf(newIds));
    }
}
