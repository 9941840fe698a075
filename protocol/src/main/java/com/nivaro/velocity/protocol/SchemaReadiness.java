package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * What a replica needs the metadata group to do about the schema.
 *
 * @param revision the revision of the schema that the replica has applied
 * @param canSwitch whether a version is pending, and every aggregate that it waits for is complete on this replica
 * @param damagedColumns those that accepted data loss has damaged, and that a new backfill can restore
 */
public record SchemaReadiness(long revision, boolean canSwitch, List<ColumnReference> damagedColumns) {
    /** That of a replica without a schema. */
    public static final SchemaReadiness NONE = new SchemaReadiness(0, false, List.of());

    /** A stored value per key. Its {@code index} among those of the key is the same in all partitions at one revision. */
    public record ColumnReference(int streamId, int keyIndex, int index) {
        static ColumnReference read(ByteReader reader) {
            return new ColumnReference(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(streamId).writeVarLong(keyIndex).writeVarLong(index);
        }
    }

    public static SchemaReadiness read(ByteReader reader) {
        return new SchemaReadiness(reader.readVarLong(), reader.readBoolean(), reader.readList(ColumnReference::read));
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(revision).writeBoolean(canSwitch).writeList(damagedColumns, ColumnReference::write);
    }
}
