package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.segment.TailStart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records that a receiver has, and to which it can append those of a sender. They are its own checkpoint, most of a copy
 * from another sender, or what an earlier attempt has made of either.
 *
 * @param directory has the files of {@code history}
 * @param newest a checkpoint that has every record of {@code history}. The sender's must continue it.
 * @param hasOwnRecords whether some records come from the receiver's store
 * @param purgedOffset see {@link PurgeState}
 */
record CatchUpBase(
        Path directory,
        HistoryState history,
        StoredCheckpoint newest,
        TailStart start,
        boolean hasOwnRecords,
        long purgedOffset) {
    static final String FILE_NAME = "progress";

    /** Release 0.4.0 wrote version 1, whose records were not proven. */
    private static final int FORMAT_VERSION = 2;

    static CatchUpBase createFromStore(CheckpointSnapshot snapshot, int partition) throws IOException {
        Manifest manifest = Manifest.readFrom(snapshot.directory(), partition);
        return create(snapshot.directory(), manifest, manifest.history(), true);
    }

    /**
     * Returns the records of an interrupted copy, or null if it lacks half of its bytes or more than the newest segments of
     * events. The index treats those as dropped.
     */
    static @Nullable CatchUpBase findInPartialCopy(IncomingFiles incoming, int partition) throws IOException {
        Manifest manifest = incoming.findManifest(partition);
        if (manifest == null || manifest.checkpoint() == null) {
            return null;
        }
        HistoryState complete = manifest.history();
        Set<String> names = incoming.listVerifiedNames(Offer.listHistoryOffers(complete));
        HistoryState kept = complete.withSegments(complete.segments().dropNewestEvents(names::contains));
        return names.containsAll(kept.listFiles().keySet()) && 2 * countBytes(kept) > countBytes(complete)
                ? create(incoming.getDirectory(), manifest, kept, false)
                : null;
    }

    /** Returns what {@link #writeProgress} has committed in {@code directory}, or null if that is absent or unreadable. */
    static @Nullable CatchUpBase findProgress(Path directory) throws IOException {
        var content = new ByteWriter();
        try {
            ChunkFile.readChunks(directory.resolve(FILE_NAME), content::writeBytes);
            var in = new ByteReader(content.toByteArray());
            return in.readInt() == FORMAT_VERSION
                    ? new CatchUpBase(
                            directory,
                            HistoryState.read(in),
                            StoredCheckpoint.read(in),
                            TailStart.read(in),
                            in.readBoolean(),
                            in.readCounter())
                    : null;
        } catch (DamagedStoreException | MalformedDataException _) {
            return null;
        }
    }

    long getIndex() {
        return newest.point().index();
    }

    /** Commits this base in its directory, whose files are synced. */
    void writeProgress(Pacer pacer) throws IOException {
        var out = new ByteWriter().writeInt(FORMAT_VERSION);
        history.write(out);
        newest.write(out);
        start.write(out);
        Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
        ChunkFile.writeChunks(
                temporaryPath,
                List.of(out.writeBoolean(hasOwnRecords)
                        .writeVarLong(purgedOffset)
                        .toByteArray()),
                pacer);
        Directories.syncPath(directory);
        Directories.renameDurably(temporaryPath, directory.resolve(FILE_NAME));
    }

    private static CatchUpBase create(Path directory, Manifest manifest, HistoryState history, boolean isOwnStore) {
        return new CatchUpBase(
                directory,
                history.withSegments(history.segments().startChecksums(manifest.getIndex())),
                Objects.requireNonNull(manifest.checkpoint()),
                TailStart.findAfter(manifest.getIndex(), manifest.history().segments(), history.segments()),
                isOwnStore,
                manifest.purge().purgedOffset());
    }

    private static long countBytes(HistoryState history) {
        return history.listFiles().values().stream().mapToLong(Long::longValue).sum();
    }
}
