package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.checkpoint.CheckpointSnapshot.Offer;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The receiving end of checkpoint transfers for one partition. Thread-safe; transfers run one at a time. */
final class CheckpointReceiver {
    /** How long the files of a failed transfer wait for another attempt. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private final Path directory;
    private final Lock lock = new ReentrantLock();
    private long lastAttemptNanos = MonotonicClock.nanoTime();

    interface Verifier {
        /** Verifies the files that were copied. */
        void verifyFiles(Set<String> copiedNames) throws IOException;
    }

    CheckpointReceiver(Path directory) {
        this.directory = directory;
    }

    /**
     * Returns false if the sender has no checkpoint at or after {@code minimumIndex}. Throws, and deletes what it has
     * received, as soon as the rest would leave less than {@code reserveBytes} of the disk free.
     *
     * @param own the receiver's checkpoint, whose immutable files are not copied again; or null
     */
    boolean receiveSnapshot(
            InputStream input,
            OutputStream output,
            long minimumIndex,
            long reserveBytes,
            @Nullable CheckpointSnapshot own,
            Pacer pacer,
            Verifier verifier)
            throws IOException {
        var stream = new TransferStream(input, output);
        lock.lock();
        try {
            stream.sendMessage(new ByteWriter()
                    .writeByte(CheckpointSender.VERSION)
                    .writeVarLong(minimumIndex)
                    .toByteArray());
            List<Offer> offers = new ByteReader(stream.receiveMessage()).readList(Offer::readFrom);
            if (offers.isEmpty()) {
                return false;
            }
            prepareDirectory(offers.stream().map(Offer::file).toList());
            List<TransferFile> files = requestMissingFiles(stream, offers, own);
            long missingBytes = 0;
            for (TransferFile file : files) {
                missingBytes += countMissingBytes(file);
            }
            for (TransferFile file : files) {
                // Other transfers and checkpoints use the disk meanwhile.
                requireSpace(missingBytes, reserveBytes);
                missingBytes -= countMissingBytes(file);
                file.receiveContent(stream, directory.resolve(file.name()), pacer);
            }
            Directories.syncPath(directory);
            verifier.verifyFiles(files.stream().map(TransferFile::name).collect(Collectors.toSet()));
            stream.reportResult(true);
            return true;
        } catch (MalformedDataException cause) {
            throw new IOException("malformed checkpoint transfer: " + cause.getMessage(), cause);
        } catch (DamagedStoreException cause) {
            stream.reportResult(false);
            throw new IOException("the sender's checkpoint is damaged: " + cause.getMessage(), cause);
        } finally {
            lastAttemptNanos = MonotonicClock.nanoTime();
            lock.unlock();
        }
    }

    void deleteExpiredFiles() throws IOException {
        if (lock.tryLock()) {
            try {
                if (MonotonicClock.nanoTime() - lastAttemptNanos > RETENTION.toNanos()) {
                    Directories.deleteRecursively(directory);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    /**
     * Links the offered files that {@code own} has, and returns the others. A copy that takes longer than the sender
     * keeps its log is followed by a much shorter one, so that a replica of any size catches up.
     */
    private List<TransferFile> requestMissingFiles(
            TransferStream stream, List<Offer> offers, @Nullable CheckpointSnapshot own) throws IOException {
        Set<Offer> ownOffers = own == null ? Set.of() : Set.copyOf(own.listOffers());
        List<TransferFile> missingFiles = new ArrayList<>();
        var requests = new ByteWriter();
        for (Offer offer : offers) {
            String name = offer.file().name();
            if (own != null && own.immutableNames().contains(name) && ownOffers.contains(offer)) {
                Files.deleteIfExists(directory.resolve(name));
                Files.createLink(directory.resolve(name), own.directory().resolve(name));
                requests.writeBoolean(false);
            } else {
                missingFiles.add(offer.file());
                requests.writeBoolean(true);
            }
        }
        stream.sendMessage(requests.toByteArray());
        return missingFiles;
    }

    /** Deletes the files of earlier attempts that are not in {@code files}, and links, through which nothing may write. */
    private void prepareDirectory(List<TransferFile> files) throws IOException {
        Set<String> names = files.stream().map(TransferFile::name).collect(Collectors.toSet());
        if (names.size() < files.size()) {
            throw new MalformedDataException("%s files have only %s names".formatted(files.size(), names.size()));
        }
        if (names.stream().anyMatch(name -> name.contains("/"))) {
            throw new MalformedDataException("a file is in a subdirectory, as in a checkpoint of release 0.1.0");
        }
        Directories.deleteChildrenExcept(Files.createDirectories(directory), names);
        for (Path path : Directories.listChildren(directory)) {
            if (!Files.getAttribute(path, "unix:nlink").equals(1)) {
                Directories.deleteRecursively(path);
            }
        }
    }

    private long countMissingBytes(TransferFile file) throws IOException {
        Path path = directory.resolve(file.name());
        return Math.max(0, file.byteCount() - (Files.exists(path) ? Files.size(path) : 0));
    }

    private void requireSpace(long missingBytes, long reserveBytes) throws IOException {
        long usableBytes = Files.getFileStore(directory).getUsableSpace();
        if (missingBytes > Math.max(0, usableBytes - reserveBytes)) {
            Directories.deleteRecursively(directory);
            throw new IOException("checkpoint needs %s more bytes, but %s has %s, of which %s are reserved"
                    .formatted(missingBytes, directory, usableBytes, reserveBytes));
        }
    }
}
