package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.SegmentScanner;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import com.nivaro.velocity.storage.history.segment.SegmentTail;
import com.nivaro.velocity.storage.history.segment.TailStart;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sending end of checkpoint transfers for one partition. Thread-safe. */
final class CheckpointSender {
    /** How long the snapshot of a failed transfer is kept, so that merges do not undo the receiver's progress. */
    private static final Duration PIN_DURATION = Duration.ofMinutes(2);

    private final int partition;
    private final PartitionPaths paths;
    private final Predicate<TransferRequest> isSuitableSender;
    private final LongPredicate hasHadDigest;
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

    CheckpointSender(
            int partition,
            PartitionPaths paths,
            Predicate<TransferRequest> isSuitableSender,
            LongPredicate hasHadDigest,
            DirectoryDeleter deleter) {
        this.hasHadDigest = hasHadDigest;
        this.isSuitableSender = isSuitableSender;
        this.partition = partition;
        this.paths = paths;
        this.deleter = deleter;
    }

    /** Returns false if the receiver found the files damaged. */
    boolean sendSnapshot(InputStream input, OutputStream output, Pacer pacer, SnapshotFactory factory)
            throws IOException {
        try {
            return serveRequest(new TransferStream(input, output), pacer, factory);
        } catch (MalformedDataException cause) {
            throw new IOException("malformed transfer request: " + cause.getMessage(), cause);
        }
    }

    private boolean serveRequest(TransferStream stream, Pacer pacer, SnapshotFactory factory) throws IOException {
        byte[] message = stream.receiveMessage();
        RecordExchange.Request query = RecordExchange.Request.decodeRequest(message);
        if (query != null) {
            serveQuery(stream, query, pacer, factory);
            return true;
        }
        TransferRequest request = TransferRequest.decodeRequest(message);
        CheckpointSnapshot snapshot =
                isSuitableSender.test(request) ? acquireSnapshot(request.minimumIndex(), factory) : null;
        if (snapshot != null && isOfEarlierTimeline(snapshot, request)) {
            deleter.deleteDirectory(snapshot.directory());
            snapshot = null;
        }
        if (snapshot == null) {
            stream.sendMessage(encodeListing(List.of()));
            return true;
        }
        boolean isIntact;
        try {
            stream.sendMessage(encodeListing(Offer.listOffers(snapshot)));
            List<TransferFile> requestedFiles = request.tailStart() == null
                    ? receiveRequestedFiles(stream, snapshot)
                    : offerTail(stream, snapshot, request.tailStart(), request, pacer);
            for (TransferFile file : requestedFiles) {
                file.sendContent(stream, snapshot.directory().resolve(file.name()), pacer);
            }
            isIntact = stream.receiveBoolean();
        } catch (RuntimeException failure) {
            deleter.deleteDirectory(snapshot.directory());
            throw failure;
        } catch (IOException failure) {
            Pin failed = new Pin(snapshot, MonotonicClock.nanoTime());
            // The links to an unreadable file would outlive its repair.
            deleteSnapshot(IoErrorKind.classifyFailure(failure).isDamage() ? failed : pin.getAndSet(failed));
            throw failure;
        }
        deleter.deleteDirectory(snapshot.directory());
        return isIntact;
    }

    /** The conditions are those of a substitute source. The answer must also cover the stores that this one has replaced. */
    private void serveQuery(TransferStream stream, RecordExchange.Request request, Pacer pacer, SnapshotFactory factory)
            throws IOException {
        CheckpointSnapshot snapshot =
                isSuitableSender.test(new TransferRequest(request.minimumIndex(), null, 0, OptionalLong.of(0)))
                        ? factory.createSnapshot(request.minimumIndex())
                        : null;
        if (snapshot == null) {
            RecordExchange.sendRefusal(stream);
            return;
        }
        try {
            if (paths.listSuperseded().isEmpty()) {
                RecordExchange.sendRecords(stream, request.query(), snapshot.directory(), partition, pacer);
            } else {
                RecordExchange.sendRefusal(stream);
            }
        } finally {
            deleter.deleteDirectory(snapshot.directory());
        }
    }

    /** Call it after the store has been replaced, perhaps because it had diverged. */
    @Nullable
    CheckpointSnapshot takePinnedSnapshot() {
        Pin previous = pin.getAndSet(null);
        return previous == null ? null : previous.snapshot;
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

    /** Accepted data loss may have given up such a checkpoint. */
    private static boolean isOfEarlierTimeline(CheckpointSnapshot snapshot, TransferRequest request) {
        return request.substituteEpoch().isPresent()
                && snapshot.epoch() < request.substituteEpoch().getAsLong();
    }

    /** Sends the records after {@code start} if the receiver asks for them, and returns the files that it asks for. */
    private List<TransferFile> offerTail(
            TransferStream stream, CheckpointSnapshot snapshot, TailStart start, TransferRequest request, Pacer pacer)
            throws IOException {
        Manifest manifest = Manifest.readFrom(snapshot.directory(), partition);
        SegmentState segments = manifest.history().segments();
        SegmentTail tail = request.provesRecords() ? SegmentTail.findTail(segments, start) : null;
        TailOffer.sendOffer(
                tail == null || manifest.checkpoint() == null
                        ? null
                        : new TailOffer(
                                hasHadDigest.test(request.baseDigest()),
                                manifest.checkpoint(),
                                segments,
                                manifest.purge().purgedOffset()),
                stream);
        List<TransferFile> requestedFiles = receiveRequestedFiles(stream, snapshot);
        if (stream.receiveBoolean()) {
            if (tail == null) {
                throw new MalformedDataException("the receiver asks for records that were not offered");
            }
            try (var scanner = new SegmentScanner(snapshot.directory(), segments, pacer)) {
                RecordSender.sendRecords(tail, scanner, stream, pacer);
            }
        }
        return requestedFiles;
    }

    private static List<TransferFile> receiveRequestedFiles(TransferStream stream, CheckpointSnapshot snapshot)
            throws IOException {
        byte[] isRequested = stream.receiveMessage();
        List<TransferFile> files = snapshot.files();
        if (isRequested.length != files.size()) {
            throw new IOException(
                    "the receiver answered for %s of %s files".formatted(isRequested.length, files.size()));
        }
        return IntStream.range(0, files.size())
                .filter(index -> isRequested[index] != 0)
                .mapToObj(files::get)
                .toList();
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
