package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * A consistent state that a base and the log through one object restore.
 *
 * @param timeMillis every write that was acknowledged before this instant is in the cut. It is cluster time, unless that was set back
 * @param commandTimeMillis the earlier of cluster time and the wall clock of the archiving machine; in release 0.4.0, that clock
 * @param schemas empty if they are those of the base
 */
public record ArchiveCut(
        long timeMillis,
        long commandTimeMillis,
        List<BackupEntries.Bounds> boundsByPartition,
        List<SchemaSource> schemas) {
    /** Correct clocks differ by less. */
    private static final long MAX_CLOCK_DIFFERENCE_MILLIS = 2000;

    /** Returns {@code clusterMillis}, unless {@code localMillis} is later by more than correct clocks differ. */
    public static long selectLaterTime(long clusterMillis, long localMillis) {
        return localMillis - clusterMillis > MAX_CLOCK_DIFFERENCE_MILLIS ? localMillis : clusterMillis;
    }

    static ArchiveCut read(ByteReader in) {
        return new ArchiveCut(
                in.readVarLong(),
                in.readVarLong(),
                in.readList(_ -> new BackupEntries.Bounds(
                        in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readVarLong())),
                in.readList(SchemaSource::read));
    }

    void write(ByteWriter out) {
        out.writeVarLong(timeMillis)
                .writeVarLong(commandTimeMillis)
                .writeList(
                        boundsByPartition,
                        (bounds, _) -> out.writeVarLong(bounds.trimIndex())
                                .writeVarLong(bounds.deliveryIndex())
                                .writeVarLong(bounds.writeIndex())
                                .writeVarLong(bounds.bindingIndex()))
                .writeList(schemas, SchemaSource::write);
    }
}
