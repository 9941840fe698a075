package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.DiskReserve;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.UndecodableContentException;
import com.nivaro.velocity.storage.history.segment.Completeness;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a partition's checkpoint to another replica, and replaces the store by a received or restored one. Thread-safe. */
public final class StoreTransfers {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreTransfers.class);

    private final int partition;
    private final PartitionPaths paths;
    private final StoreContext context;
    private final CommittedFiles files;
    private final DamageRecord damageRecord;
    private final StoreSnapshots snapshots;
    private final StoreVerifier verifier;
    private final CheckpointSender sender;
    private final CheckpointReceiver receiver;

    private volatile long requestedIndex;

    /** The sending end of a copy of one of the store's snapshots. */
    public interface SnapshotSend {
        /** Returns false if the receiver found the files damaged. */
        boolean sendFiles() throws IOException;
    }

    StoreTransfers(
            PartitionPaths paths,
            StoreContext context,
            CommittedFiles files,
            DamageRecord damageRecord,
            StoreSnapshots snapshots,
            StoreVerifier verifier) {
        partition = files.getManifest().partition();
        this.paths = paths;
        this.context = context;
        this.files = files;
        this.damageRecord = damageRecord;
        this.snapshots = snapshots;
        this.verifier = verifier;
        sender = new CheckpointSender(
                partition,
                paths,
                this::isSuitableSender,
                digest ->
                        paths.getDigestFiles(files.getManifest().storeNumber()).containsDigest(digest),
                context.fileDeleter()::discardPath);
        receiver = new CheckpointReceiver(partition, paths, context);
    }

    public Pacer getTransferPacer() {
        return context.transferPacer();
    }

    /** Serves one {@link #receiveCheckpoint} call of another replica. The caller sets timeouts and closes the streams. */
    public void sendCheckpoint(InputStream input, OutputStream output, Pacer pacer) throws IOException {
        runSend(() -> sender.sendSnapshot(input, output, pacer, minimumIndex -> {
            requestedIndex = minimumIndex;
            return snapshots.createSnapshot(minimumIndex);
        }));
    }

    /** Returns the lowest log index of a checkpoint that the last receiver has accepted. Does not block. */
    public long getRequestedIndex() {
        return requestedIndex;
    }

    /** Makes {@link #getRequestedIndex} at least {@code index}, so that the replica takes a checkpoint. */
    void requestCheckpoint(long index) {
        requestedIndex = Math.max(requestedIndex, index);
    }

    /** Runs {@code send}, and verifies the store if either end has found the files damaged. */
    public void runSend(SnapshotSend send) throws IOException {
        boolean isIntact;
        try {
            isIntact = send.sendFiles();
        } catch (IOException failure) {
            if (!damageRecord.hasDamage()
                    && IoErrorKind.classifyFailure(failure).isDamage()) {
                verifier.verifyChecksums();
            }
            throw failure;
        }
        if (!isIntact) {
            verifier.verifyChecksums();
        }
    }

    /**
     * Copies and verifies the checkpoint of the replica that runs {@link #sendCheckpoint}, for {@link
     * #installReceived}. The store is unchanged. After an exception, the next call reuses the bytes received so far.
     *
     * @return false if the sender has no checkpoint that {@code options} accept, at or after the store's
     */
    public boolean receiveCheckpoint(InputStream input, OutputStream output, ReceiveOptions options, Pacer pacer)
            throws IOException {
        Manifest manifest = files.getManifest();
        long requiredIndex = Math.max(Math.max(0, options.minimumIndex()), manifest.getIndex());
        // A copy that replaces a checkpoint may use the reserve, because it frees the older files.
        long reserveBytes =
                manifest.checkpoint() == null ? DiskReserve.computeBytes(Files.getFileStore(paths.root())) : 0;
        CheckpointSnapshot own = damageRecord.hasDamage() ? null : snapshots.createSnapshot(0);
        try {
            return receiver.receiveSnapshot(
                    new TransferStream(input, output),
                    options.withMinimumIndex(requiredIndex),
                    reserveBytes,
                    own,
                    pacer);
        } finally {
            if (own != null) {
                discardQuietly(own.directory());
            }
        }
    }

    /** Returns the directory whose files {@link #installIncoming} installs. */
    public Path getIncomingDirectory() {
        return paths.getIncoming();
    }

    /** Verifies the incoming files whose names {@code newNames} accepts, and replaces the store without loading them. */
    public void installIncoming(long minimumIndex, Predicate<String> newNames) throws IOException {
        FileVerifier.verifyFiles(paths.getIncoming(), partition, newNames, new Pacer(Long.MAX_VALUE));
        installReceived(minimumIndex, false, _ -> true);
    }

    /**
     * Loads the verified incoming files, and only then replaces the store with them, atomically and durably. After an
     * exception the store is unchanged.
     *
     * @return the result of {@code loader}
     */
    public <T extends @Nullable Object> T installReceived(long minimumIndex, CheckpointContent.Loader<T> loader)
            throws IOException {
        return installReceived(minimumIndex, true, loader);
    }

    private <T extends @Nullable Object> T installReceived(
            long minimumIndex, boolean keepsRecords, CheckpointContent.Loader<T> loader) throws IOException {
        return files.runReplacement(previous -> {
            long requiredIndex = Math.max(minimumIndex, previous.getIndex());
            long index = FileVerifier.readLogIndex(paths.getIncoming(), partition);
            if (index < requiredIndex) {
                throw new IOException(
                        "received checkpoint has index=%s, expected %s or more".formatted(index, requiredIndex));
            }
            List<Path> supersededPaths = new QuarantinedStores(partition, paths).listSuperseded(index);
            T result;
            try {
                Manifest next = moveIncoming(previous.storeNumber() + 1);
                if (keepsRecords && mayHaveLastRecords(previous, next)) {
                    new SupersededStores(paths, context).addStore(previous);
                }
                result = files.loadAndCommit(next, loader);
            } catch (IOException failure) {
                if (failure instanceof DamagedStoreException || failure instanceof UndecodableContentException) {
                    receiver.recordLoadFailure();
                }
                discardQuietly(paths.getSuperseded(previous.storeNumber()));
                throw failure;
            }
            receiver.recordInstallation();
            damageRecord.clearDamage();
            Stream.of(
                            paths.getStore(previous.storeNumber()),
                            paths.getDigestFiles(previous.storeNumber()).directory(),
                            paths.getDamageMarker())
                    .forEach(this::discardQuietly);
            supersededPaths.forEach(this::discardQuietly);
            CheckpointSnapshot pinned = sender.takePinnedSnapshot();
            if (pinned != null) {
                discardQuietly(pinned.directory());
            }
            return result;
        });
    }

    /** Deletes what interrupted transfers have kept for their next attempt, once it has expired. */
    void deleteExpiredFiles() throws IOException {
        sender.deleteExpiredSnapshot();
        receiver.deleteExpiredFiles();
    }

    /** The files of a diverged replica have valid checksums, so no receiver would notice. */
    private boolean isSuitableSender(TransferRequest request) {
        Set<ReplicaFlag> flags = new ReplicaFlagFiles(paths.root()).readFlags();
        boolean isDoubtful = flags.contains(ReplicaFlag.DISPUTED) || damageRecord.hasDamage();
        return !flags.contains(ReplicaFlag.OUTVOTED)
                && !(isDoubtful && request.substituteEpoch().isPresent());
    }

    /** Returns whether the present store may have records that the copy lacks, or the only evidence of a wrong decision. Those of a diverged replica are no repair. */
    private boolean mayHaveLastRecords(Manifest previous, Manifest next) {
        Set<ReplicaFlag> flags = new ReplicaFlagFiles(paths.root()).readFlags();
        return previous.checkpoint() != null
                && Stream.of(previous, next)
                        .anyMatch(manifest -> manifest.history().segments().completeness() != Completeness.PROVEN)
                && !flags.contains(ReplicaFlag.OUTVOTED)
                && !flags.contains(ReplicaFlag.DISPUTED);
    }

    /** Makes the incoming files the store {@code storeNumber}, and returns its manifest. */
    private Manifest moveIncoming(long storeNumber) throws IOException {
        Path incoming = paths.getIncoming();
        if (Manifest.isV010Format(incoming)) {
            Manifest migrated =
                    V010MigrationLoader.MIGRATION.migrateIncoming(partition, paths, storeNumber, context.options());
            Directories.deleteRecursively(incoming);
            return migrated;
        }
        Manifest received = Manifest.readFrom(incoming, partition).withStoreNumber(storeNumber);
        Directories.deleteRecursively(paths.getStore(storeNumber));
        Directories.renameDurably(incoming, paths.getStore(storeNumber));
        return received;
    }

    /** A transfer may have succeeded by now, so a failure must not be reported as its failure. */
    private void discardQuietly(Path path) {
        try {
            context.fileDeleter().discardPath(path);
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete {}", path, failure);
        }
    }
}
