package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointAncestry;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.SegmentTail;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving end of checkpoint transfers for one partition. Thread-safe; transfers run one at a time. */
final class CheckpointReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointReceiver.class);

    /** How long the files of a failed transfer wait for another attempt. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    /** Records take several times the CPU time of files, so files are copied unless they are this many times as large. */
    private static final int MIN_FILE_TO_TAIL_RATIO = 2;

    /** A sender takes a checkpoint when its last one is too old for a base. This many attempts wait for that. */
    private static final int MAX_REFUSAL_COUNT = 25;

    private final int partition;
    private final IncomingFiles incoming;
    private final Path catchUpDirectory;
    private final StoreContext context;
    private final Lock lock = new ReentrantLock();
    private long lastAttemptNanos = MonotonicClock.nanoTime();
    private int refusalCount;

    /** False once the receiver's own files may be the reason why no checkpoint has been installed. */
    private volatile boolean usesBases = true;

    CheckpointReceiver(int partition, PartitionPaths paths, StoreContext context) {
        this.partition = partition;
        this.context = context;
        incoming = new IncomingFiles(paths.getIncoming());
        catchUpDirectory = paths.getCatchUp();
    }

    /**
     * Fills the incoming directory with a verified checkpoint. Returns false if the sender has none that {@code options}
     * accept. Throws, and deletes what it has received, as soon as the rest would leave less than {@code reserveBytes} of
     * the disk free.
     *
     * @param own the receiver's checkpoint, whose files and records are not copied again; or null
     */
    boolean receiveSnapshot(
            TransferStream stream,
            ReceiveOptions options,
            long reserveBytes,
            @Nullable CheckpointSnapshot own,
            Pacer pacer)
            throws IOException {
        lock.lock();
        try {
            CatchUpBase base = findBase(options, own);
            long minimumIndex = base != null && refusalCount < MAX_REFUSAL_COUNT
                    ? Math.max(base.getIndex(), options.minimumIndex())
                    : options.minimumIndex();
            long baseDigest = base == null
                    ? 0
                    : options.ancestry().getDigest(base.newest().metadata());
            new TransferRequest(minimumIndex, base == null ? null : base.start(), baseDigest, options.substituteEpoch())
                    .sendRequest(stream);
            List<Offer> offers = receiveOffers(stream);
            refusalCount = offers.isEmpty() ? refusalCount + 1 : 0;
            if (offers.isEmpty()) {
                return false;
            }
            var files = new FileReceiver(partition, incoming, usesBases ? own : null, stream, reserveBytes, pacer);
            TailOffer offer = base == null ? null : TailOffer.receiveOffer(stream);
            SegmentTail tail =
                    base == null || offer == null ? null : SegmentTail.findTail(offer.segments(), base.start());
            if (base != null
                    && offer != null
                    && tail != null
                    && tail.countStoredBytes() < files.countHistoryBytes(offers) / MIN_FILE_TO_TAIL_RATIO
                    && isContinuation(base, offer, options)
                    && isConfirmed(baseDigest, offer, options.ancestry())) {
                receiveRecords(base, offer, tail, options.ancestry(), offers, files, stream, pacer);
            } else {
                RecordReceiver.deleteDirectory(catchUpDirectory, context);
                files.requestFiles(offers, _ -> true);
                if (base != null) {
                    stream.sendBoolean(false);
                }
                files.receiveFiles();
                if (own != null) {
                    verifySource(stream, pacer);
                }
            }
            FileVerifier.verifyFiles(incoming.getDirectory(), partition, _ -> false, pacer);
            stream.reportResult(true);
            return true;
        } catch (MalformedDataException cause) {
            throw new IOException("malformed checkpoint transfer: " + cause.getMessage(), cause);
        } catch (DamagedStoreException cause) {
            // It is no damage of the replica's store.
            usesBases = false;
            throw new IOException("the received files are damaged: " + cause.getMessage(), cause);
        } finally {
            lastAttemptNanos = MonotonicClock.nanoTime();
            lock.unlock();
        }
    }

    /** Makes the next attempts copy files, until {@link #recordInstallation}. */
    void recordLoadFailure() {
        usesBases = false;
    }

    void recordInstallation() {
        usesBases = true;
    }

    void deleteExpiredFiles() throws IOException {
        if (lock.tryLock()) {
            try {
                if (MonotonicClock.nanoTime() - lastAttemptNanos > RETENTION.toNanos()) {
                    incoming.deleteFiles();
                    RecordReceiver.deleteDirectory(catchUpDirectory, context);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    /** Returns the base with the most records, or null. */
    private @Nullable CatchUpBase findBase(ReceiveOptions options, @Nullable CheckpointSnapshot own)
            throws IOException {
        if (!usesBases) {
            return null;
        }
        boolean usesOwnRecords = own != null && options.trustsOwnRecords();
        Predicate<CatchUpBase> isUsable = base -> (usesOwnRecords || !base.hasOwnRecords())
                && (own == null || base.getIndex() >= own.index())
                && options.ancestry().canBeContinued(base.newest().metadata());
        CatchUpBase base = CatchUpBase.findProgress(catchUpDirectory);
        if (base == null || !isUsable.test(base)) {
            base = CatchUpBase.findInPartialCopy(incoming, partition);
        }
        if (own != null && (base == null || !isUsable.test(base))) {
            base = CatchUpBase.createFromStore(own, partition);
        }
        return base != null && isUsable.test(base) ? base : null;
    }

    /** Files can have valid pages and still lack a record, so they replace others only once their records are proven. */
    private void verifySource(TransferStream stream, Pacer pacer) throws IOException {
        try {
            Manifest.readFrom(incoming.getDirectory(), partition)
                    .history()
                    .verifyRecords(incoming.getDirectory(), pacer);
        } catch (DamagedStoreException cause) {
            stream.reportResult(false);
            incoming.deleteFiles();
            throw new DamagedSourceException(cause);
        }
    }

    private static boolean isContinuation(CatchUpBase base, TailOffer tail, ReceiveOptions options) {
        return tail.checkpoint().point().index() >= base.getIndex()
                && options.ancestry()
                        .isContinuation(
                                base.newest().metadata(), tail.checkpoint().metadata());
    }

    /** The replica adopts the sender's digest, so no later comparison would find a difference in the records that it keeps. */
    private boolean isConfirmed(long baseDigest, TailOffer tail, CheckpointAncestry ancestry) {
        boolean isConfirmed =
                tail.confirmsBase() || ancestry.getDigest(tail.checkpoint().metadata()) == baseDigest;
        if (!isConfirmed) {
            LOGGER.warn(
                    "Partition {} replaces its records: they differ from the sender's, or the sender no longer has their digest",
                    partition);
        }
        return isConfirmed;
    }

    private void receiveRecords(
            CatchUpBase base,
            TailOffer offer,
            SegmentTail tail,
            CheckpointAncestry ancestry,
            List<Offer> offers,
            FileReceiver files,
            TransferStream stream,
            Pacer pacer)
            throws IOException {
        LOGGER.info(
                "Partition {} keeps its records, and appends {} bytes of the sender's",
                partition,
                tail.countStoredBytes());
        var records = new RecordReceiver(catchUpDirectory, base, context, stream, pacer);
        try {
            files.requireSpace(tail.countStoredBytes());
            records.adoptBase(offer.segments());
            files.requestFiles(offers, file -> !file.isHistoryFile());
            stream.sendBoolean(true);
            records.receiveRecords(
                    offer, tail, ancestry.listRetentionMillis(offer.checkpoint().metadata()));
            files.receiveFiles();
        } catch (IOException failure) {
            IoErrorKind kind = IoErrorKind.classifyFailure(failure);
            if (failure instanceof InsufficientSpaceException || kind == IoErrorKind.NO_SPACE) {
                // The log needs the space.
                RecordReceiver.deleteDirectory(catchUpDirectory, context);
            }
            throw IoErrorKind.translateFailure(catchUpDirectory, failure);
        }
        records.completeCheckpoint(incoming.getDirectory(), partition);
    }

    private static List<Offer> receiveOffers(TransferStream stream) throws IOException {
        List<Offer> offers = new ByteReader(stream.receiveMessage()).readList(Offer::readFrom);
        Set<String> names = offers.stream().map(Offer::getName).collect(Collectors.toSet());
        if (names.size() < offers.size()) {
            throw new MalformedDataException("%s files have only %s names".formatted(offers.size(), names.size()));
        }
        if (names.stream().anyMatch(name -> name.contains("/"))) {
            throw new MalformedDataException("a file is in a subdirectory, as in a checkpoint of release 0.1.0");
        }
        return offers;
    }
}
