package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.checkpoint.CheckpointSnapshot.Offer;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The sending end of checkpoint transfers for one partition. Thread-safe. */
final class CheckpointSender {
    /** How long the snapshot of a failed transfer is kept, so that merges do not undo the receiver's progress. */
    private static final Duration PIN_DURATION = Duration.ofMinutes(2);

    /** Version 1 had no content hashes. */
    static final int VERSION = 2;

    private final DirectoryDeleter deleter;
    private final AtomicReference<@Nullable Pin> pin = new AtomicReference<>();

    interface SnapshotFactory {
        /** Returns null if there is no checkpoint at or after {@code minimumIndex}. */
        @Nullable
        CheckpointSnapshot createSnapshot(long minimumIndex) throws IOException;
    }

    interface DirectoryDeleter {
        void deleteDirectory(Path directory) throws IOException;
    }

    private record Pin(CheckpointSnapshot snapshot, long startNanos) {}

    CheckpointSender(DirectoryDeleter deleter) {
        this.deleter = deleter;
    }

    /** Returns false if the receiver found the files damaged. */
    boolean sendSnapshot(InputStream input, OutputStream output, Pacer pacer, SnapshotFactory factory)
            throws IOException {
        var stream = new TransferStream(input, output);
        CheckpointSnapshot snapshot = acquireSnapshot(receiveMinimumIndex(stream), factory);
        if (snapshot == null) {
            stream.sendMessage(encodeListing(List.of()));
            return true;
        }
        boolean isIntact;
        try {
            stream.sendMessage(encodeListing(snapshot.listOffers()));
            byte[] isRequested = stream.receiveMessage();
            List<TransferFile> files = snapshot.files();
            if (isRequested.length != files.size()) {
                throw new IOException(
                        "the receiver answered for %s of %s files".formatted(isRequested.length, files.size()));
            }
            for (int index = 0; index < files.size(); index++) {
                if (isRequested[index] != 0) {
                    TransferFile file = files.get(index);
                    file.sendContent(stream, snapshot.directory().resolve(file.name()), pacer);
                }
            }
            isIntact = stream.receiveBoolean();
        } catch (IOException failure) {
            Pin failed = new Pin(snapshot, MonotonicClock.nanoTime());
            // The links to an unreadable file would outlive its repair.
            deleteSnapshot(IoErrorKind.classifyFailure(failure).isDamage() ? failed : pin.getAndSet(failed));
            throw failure;
        }
        deleter.deleteDirectory(snapshot.directory());
        return isIntact;
    }

    void deleteExpiredSnapshot() throws IOException {
        Pin current = pin.get();
        if (current != null
                && MonotonicClock.nanoTime() - current.startNanos > PIN_DURATION.toNanos()
                && pin.compareAndSet(current, null)) {
            deleteSnapshot(current);
        }
    }

    private @Nullable CheckpointSnapshot acquireSnapshot(long minimumIndex, SnapshotFactory factory)
            throws IOException {
        deleteExpiredSnapshot();
        Pin previous = pin.getAndSet(null);
        if (previous != null && previous.snapshot.index() >= minimumIndex) {
            return previous.snapshot;
        }
        deleteSnapshot(previous);
        return factory.createSnapshot(minimumIndex);
    }

    private static long receiveMinimumIndex(TransferStream stream) throws IOException {
        var request = new ByteReader(stream.receiveMessage());
        try {
            int version = request.readByte();
            if (version != VERSION) {
                throw new IOException("transfer request has version=%s, expected %s".formatted(version, VERSION));
            }
            return request.readVarLong();
        } catch (MalformedDataException cause) {
            throw new IOException("malformed transfer request: " + cause.getMessage(), cause);
        }
    }

    private static byte[] encodeListing(List<Offer> offers) {
        return new ByteWriter().writeList(offers, Offer::writeTo).toByteArray();
    }

    private void deleteSnapshot(@Nullable Pin released) throws IOException {
        if (released != null) {
            deleter.deleteDirectory(released.snapshot.directory());
        }
    }
}
