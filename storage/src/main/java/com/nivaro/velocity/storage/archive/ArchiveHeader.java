package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.LogPosition;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first chunk of an object of the log. The newest one alone tells a writer how to continue.
 *
 * @param claimSequence that of the first object of this object's writer
 * @param writerId random for each claim. The object of a cut has the token of its {@link TargetProof} instead
 * @param latestCut the newest cut in this or an earlier object
 */
public record ArchiveHeader(
        long sequence, long claimSequence, long writerId, long archiveId, CutReference latestCut, Body body) {
    private static final int FORMAT_VERSION = 1;
    private static final int ENTRIES_CODE = 1;
    private static final int FENCE_CODE = 2;
    private static final int END_CODE = 3;

    /**
     * Names the object with a cut.
     *
     * @param isComplete whether only the cluster of that cut has used the archive since, without ending it. The cut then
     *     has every archived decision that was acknowledged.
     */
    public record CutReference(long sequence, long timeMillis, boolean isComplete) {
        public static final CutReference NONE = new CutReference(0, 0, false);

        public CutReference toIncomplete() {
            return new CutReference(sequence, timeMillis, false);
        }
    }

    /**
     * The backup with the catalog {@code id}, which the log continues from the object {@code firstSequence}.
     *
     * @param schemaRevision that of the catalog's schemas
     */
    public record Base(String id, long firstSequence, long schemaRevision, long timeMillis) {}

    /** What an object is. */
    public sealed interface Body {}

    /**
     * Sections of a cluster's logs follow the header.
     *
     * @param resumesDecisions that of the fence with which the cluster was restored
     * @param ends by partition, the last entry in this or an earlier object
     * @param base null until a backup has completed since the last gap in the log
     */
    public record Entries(
            UUID clusterId,
            boolean resumesDecisions,
            List<LogPosition> ends,
            @Nullable Base base,
            @Nullable ArchiveCut cut)
            implements Body {}

    /**
     * A restore has chosen {@code restoredId}. Only its cluster may write the next entries.
     *
     * @param resumesDecisions whether that is the latest cut, and was complete
     */
    public record Fence(String restoredId, boolean resumesDecisions) implements Body {}

    /** The cluster has stopped using the archive. */
    public record End(UUID clusterId) implements Body {}

    /** Returns the header of this writer's next object. */
    public ArchiveHeader createNext(Entries entries) {
        CutReference cut =
                entries.cut == null ? latestCut : new CutReference(sequence + 1, entries.cut.timeMillis(), true);
        return new ArchiveHeader(sequence + 1, claimSequence, writerId, archiveId, cut, entries);
    }

    public ArchiveHeader withWriterId(long newWriterId) {
        return new ArchiveHeader(sequence, claimSequence, newWriterId, archiveId, latestCut, body);
    }

    /** Returns what this header means if a later cut may have been reported: here before a loss of objects, or in the original of this copy. */
    ArchiveHeader toUnproven() {
        Body unproven = switch (body) {
            case Entries entries -> new Entries(entries.clusterId, false, entries.ends, entries.base, entries.cut);
            case Fence fence -> new Fence(fence.restoredId, false);
            case End end -> end;
        };
        return new ArchiveHeader(sequence, claimSequence, writerId, archiveId, latestCut.toIncomplete(), unproven);
    }

    /** Returns the substitute for the damaged objects from the next through {@code lastSequence}. No base has a log past them, and no restore shares them. */
    ArchiveHeader skipDamagedObjects(long lastSequence) {
        Body substitute = switch (body) {
            case Entries entries -> new Entries(entries.clusterId, false, entries.ends, null, null);
            case Fence _ -> new Fence("", false);
            case End end -> end;
        };
        return new ArchiveHeader(
                lastSequence, claimSequence, writerId, archiveId, latestCut.toIncomplete(), substitute);
    }

    public static ArchiveHeader decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        int version = in.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "format version=%s, but this release reads %s".formatted(version, FORMAT_VERSION));
        }
        var header = new ArchiveHeader(
                in.readVarLong(),
                in.readVarLong(),
                in.readLong(),
                in.readLong(),
                new CutReference(in.readVarLong(), in.readVarLong(), in.readBoolean()),
                readBody(in));
        in.requireEnd();
        return header;
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarLong(sequence)
                .writeVarLong(claimSequence);
        out.writeLong(writerId).writeLong(archiveId);
        out.writeVarLong(latestCut.sequence).writeVarLong(latestCut.timeMillis).writeBoolean(latestCut.isComplete);
        switch (body) {
            case Entries entries -> writeEntries(entries, out.writeByte(ENTRIES_CODE));
            case Fence fence ->
                out.writeByte(FENCE_CODE).writeString(fence.restoredId).writeBoolean(fence.resumesDecisions);
            case End end -> writeClusterId(end.clusterId, out.writeByte(END_CODE));
        }
        return out.toByteArray();
    }

    private static Body readBody(ByteReader in) {
        int code = in.readByte();
        return switch (code) {
            case ENTRIES_CODE ->
                new Entries(
                        new UUID(in.readLong(), in.readLong()),
                        in.readBoolean(),
                        in.readList(_ -> new LogPosition(in.readVarLong(), in.readVarLong())),
                        in.readBoolean()
                                ? new Base(in.readString(), in.readVarLong(), in.readVarLong(), in.readVarLong())
                                : null,
                        in.readBoolean() ? ArchiveCut.read(in) : null);
            case FENCE_CODE -> new Fence(in.readString(), in.readBoolean());
            case END_CODE -> new End(new UUID(in.readLong(), in.readLong()));
            default -> throw new MalformedDataException("unknown kind of object with code=" + code);
        };
    }

    private static void writeEntries(Entries entries, ByteWriter out) {
        writeClusterId(entries.clusterId, out);
        out.writeBoolean(entries.resumesDecisions)
                .writeList(
                        entries.ends, (end, _) -> out.writeVarLong(end.index()).writeVarLong(end.epoch()));
        Base base = entries.base;
        out.writeBoolean(base != null);
        if (base != null) {
            out.writeString(base.id)
                    .writeVarLong(base.firstSequence)
                    .writeVarLong(base.schemaRevision)
                    .writeVarLong(base.timeMillis);
        }
        out.writeBoolean(entries.cut != null);
        if (entries.cut != null) {
            entries.cut.write(out);
        }
    }

    private static void writeClusterId(UUID clusterId, ByteWriter out) {
        out.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
    }
}
