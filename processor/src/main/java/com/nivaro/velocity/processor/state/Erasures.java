package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.function.Consumer;

/** The current {@link Tombstones} of a partition. An erasure is final: its key takes no further write. */
public final class Erasures {
    private final TombstoneForwarding forwarding;
    private Tombstones tombstones = Tombstones.EMPTY;

    Erasures(int partition, int partitionCount) {
        forwarding = new TombstoneForwarding(partition, partitionCount);
    }

    public static VelocityException createRefusal() {
        return new VelocityException(ErrorCode.ERASED, "the primary key has been erased, and can never be used again");
    }

    public Tombstones getTombstones() {
        return tombstones;
    }

    public TombstoneForwarding getForwarding() {
        return forwarding;
    }

    /** Returns false if the key was erased already. */
    public boolean addTombstone(Tombstone tombstone, long offset, long logTime) {
        if (tombstones.contains(tombstone)) {
            return false;
        }
        tombstones = tombstones.withEntry(new Tombstones.Entry(tombstone, offset, logTime));
        return true;
    }

    /** Gives the tombstones that a restore has kept by name the ids of the streams that {@code schema} adds. */
    public void resolveStreams(Schema schema) {
        if (tombstones.listEntries().stream()
                .anyMatch(entry -> entry.tombstone().streamId() == Tombstone.UNRESOLVED_STREAM_ID)) {
            List<String> names = listStreamNames(schema);
            tombstones = new Tombstones(tombstones.listEntries().stream()
                    .map(entry -> new Tombstones.Entry(
                            entry.tombstone().resolveStream(names), entry.offset(), entry.logTime()))
                    .toList());
        }
    }

    /** Returns the argument of {@link Tombstone#resolveStream}. */
    public static List<String> listStreamNames(Schema schema) {
        return schema.getStreams().stream().map(StreamDefinition::name).toList();
    }

    /** The largest list takes 9 ms to encode. */
    Consumer<ByteWriter> captureCheckpoint() {
        return tombstones.isEmpty() ? _ -> {} : tombstones::write;
    }

    void restoreCheckpoint(ByteReader section) {
        tombstones = Tombstones.read(section);
    }
}
