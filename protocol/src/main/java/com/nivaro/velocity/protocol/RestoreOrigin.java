package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * What the backup of a restored cluster says about the decision ids of the streams that it lacks. An operator adds those
 * again, and a repeated guarded append must then get its old id. The flags also hold for a restore of that cluster's own backups.
 *
 * @param hasNumberedDecisionIds whether this cluster, or one that it was restored from, has run at the first feature
 *     level, and still has its rules: ids follow from a stream's id, and in a cluster of release 0.1.0 from a key's spelling
 * @param hasOtherSecret whether the cluster that was backed up had another secret, and so other hashes of keys
 * @param isOfFirstRelease whether release 0.1.0 took the backup, and so may have added streams with its hash algorithm
 * @param isOfFirstLevel whether the backup may lack streams of the first feature level, whose files list added streams in any order.
 *     Only release 0.3.0 uses it
 * @param lostSinceMillis the start of the restore's lost interval, or 0 if the cluster was not restored
 */
public record RestoreOrigin(
        boolean hasNumberedDecisionIds,
        boolean hasOtherSecret,
        boolean isOfFirstRelease,
        boolean isOfFirstLevel,
        long lostSinceMillis) {
    public static final RestoreOrigin NONE = new RestoreOrigin(false, false, false, false, 0);

    public static RestoreOrigin read(ByteReader reader) {
        return new RestoreOrigin(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLong());
    }

    public RestoreOrigin withNumberedDecisionIds() {
        return new RestoreOrigin(true, hasOtherSecret, isOfFirstRelease, isOfFirstLevel, lostSinceMillis);
    }

    public RestoreOrigin withStableDecisionIds() {
        return new RestoreOrigin(false, hasOtherSecret, isOfFirstRelease, false, lostSinceMillis);
    }

    public void write(ByteWriter writer) {
        writer.writeBoolean(hasNumberedDecisionIds)
                .writeBoolean(hasOtherSecret)
                .writeBoolean(isOfFirstRelease)
                .writeBoolean(isOfFirstLevel)
                .writeVarLong(lostSinceMillis);
    }
}
