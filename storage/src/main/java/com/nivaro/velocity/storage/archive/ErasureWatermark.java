package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableSet;

/**
 * States that the writer with {@code claimSequence} has reached {@code lastSequence}, and that its objects after {@code
 * erasureSequence} hold no erasure. A restore so need not fail if it cannot read one of those. The statement stays true, so an old one does no harm.
 */
public record ErasureWatermark(long claimSequence, long erasureSequence, long lastSequence) {
    /** Proves nothing. */
    public static final ErasureWatermark NONE = new ErasureWatermark(0, 0, 0);

    private static final String NAME = "follower/erasure-watermark";
    private static final int FORMAT_VERSION = 1;

    /** Returns {@link #NONE} if the target has no intact watermark, like one of release 0.4.0. */
    public static ErasureWatermark readWatermark(ObjectStore store) throws IOException {
        try {
            byte[] stored = store.readObject(NAME);
            var content = new ByteWriter();
            ChunkFile.readChunks(new ByteArrayInputStream(stored), stored.length, NAME, content::writeBytes);
            var in = new ByteReader(content.toByteArray());
            return in.readByte() == FORMAT_VERSION
                    ? new ErasureWatermark(in.readVarLong(), in.readVarLong(), in.readVarLong())
                    : NONE;
        } catch (NoSuchFileException | DamagedStoreException | MalformedDataException _) {
            return NONE;
        }
    }

    public boolean provesNoErasure(long sequence) {
        return sequence > erasureSequence && sequence <= lastSequence;
    }

    /**
     * Returns the first of this writer's objects that the end of {@code log} has lost, or {@code Long.MAX_VALUE}. A claim can
     * have taken its number since. {@code sequences} were listed after this watermark was read.
     */
    public long findFirstLostSequence(ArchiveLog log, NavigableSet<Long> sequences) throws IOException {
        long firstLostSequence = sequences.isEmpty() ? 1 : sequences.last() + 1;
        for (long sequence :
                sequences.subSet(claimSequence, false, lastSequence, true).descendingSet()) {
            try {
                if (log.readHeader(sequence).claimSequence() == claimSequence) {
                    break;
                }
                firstLostSequence = sequence;
            } catch (DamagedStoreException _) {
                break;
            }
        }
        return firstLostSequence <= lastSequence ? firstLostSequence : Long.MAX_VALUE;
    }

    /** Writes and returns the watermark after a stored object. A writer knows nothing about the objects before its claim. */
    public ErasureWatermark writeSuccessor(ObjectStore store, ArchiveHeader header, List<LogSection> sections)
            throws IOException {
        var next = new ErasureWatermark(
                header.claimSequence(),
                hasErasure(sections) ? header.sequence() : Math.max(erasureSequence, header.claimSequence()),
                header.sequence());
        byte[] content = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarLong(next.claimSequence)
                .writeVarLong(next.erasureSequence)
                .writeVarLong(next.lastSequence)
                .toByteArray();
        store.writeObject(NAME, output -> ChunkFile.writeChunks(output, List.of(content)));
        return next;
    }

    private static boolean hasErasure(List<LogSection> sections) {
        var visitor = new BackupEntries.ErasureVisitor() {
            boolean hasErasure;

            @Override
            public void visitErasure(Tombstone tombstone) {
                hasErasure = true;
            }

            @Override
            public void visitSchema(SchemaSource source) {}
        };
        sections.forEach(section -> BackupEntries.visitArchivedErasures(section.entries(), visitor));
        return visitor.hasErasure;
    }
}
