package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/** The receiving end of checkpoint transfers for one partition. Thread-safe; transfers run one at a time. */
final class CheckpointReceiver {
    /** How long the files of a failed transfer wait for another attempt. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private final Path directory;
    private final Pacer pacer;
    private final Lock lock = new ReentrantLock();
    private long lastAttemptNanos = System.nanoTime();

    interface Installer {
        /** Verifies the received directory and moves it into place. */
        void installFiles() throws IOException;
    }

    CheckpointReceiver(Path directory, Pacer pacer) {
        this.directory = directory;
        this.pacer = pacer;
    }

    /** Returns false if the sender has no checkpoint at or after {@code minimumIndex}. */
    boolean receiveSnapshot(InputStream input, OutputStream output, long minimumIndex, Installer installer)
            throws IOException {
        var stream = new TransferStream(input, output);
        lock.lock();
        try {
            stream.sendMessage(new ByteWriter()
                    .writeByte(TransferStream.VERSION)
                    .writeVarLong(minimumIndex)
                    .toByteArray());
            List<TransferFile> files = new ByteReader(stream.receiveMessage()).readList(TransferFile::readFrom);
            if (files.isEmpty()) {
                return false;
            }
            prepareDirectory(files);
            for (TransferFile file : files) {
                file.receiveContent(stream, directory.resolve(file.name()), pacer);
            }
            Directories.syncPath(directory.resolve(RecordDatabase.DIRECTORY_NAME));
            Directories.syncPath(directory);
            installer.installFiles();
            stream.reportResult(true);
            return true;
        } catch (MalformedDataException cause) {
            throw new IOException("malformed checkpoint transfer: " + cause.getMessage(), cause);
        } catch (DamagedStoreException cause) {
            stream.reportResult(false);
            throw new IOException("the sender's checkpoint is damaged: " + cause.getMessage(), cause);
        } finally {
            lastAttemptNanos = System.nanoTime();
            lock.unlock();
        }
    }

    void deleteExpiredFiles() throws IOException {
        if (lock.tryLock()) {
            try {
                if (System.nanoTime() - lastAttemptNanos > RETENTION.toNanos()) {
                    Directories.deleteRecursively(directory);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    /** Deletes the files of earlier attempts that are not in {@code files}, and checks that the rest will fit. */
    private void prepareDirectory(List<TransferFile> files) throws IOException {
        Set<String> names = files.stream().map(TransferFile::name).collect(Collectors.toSet());
        if (names.size() < files.size()) {
            throw new MalformedDataException("%d files have only %d names".formatted(files.size(), names.size()));
        }
        Files.createDirectories(directory.resolve(RecordDatabase.DIRECTORY_NAME));
        long missingBytes = files.stream().mapToLong(TransferFile::byteCount).sum();
        for (TransferFile existing : TransferFile.listFiles(directory)) {
            if (names.contains(existing.name())) {
                missingBytes -= existing.byteCount();
            } else {
                Files.delete(directory.resolve(existing.name()));
            }
        }
        long usableBytes = Files.getFileStore(directory).getUsableSpace();
        if (missingBytes > usableBytes) {
            throw new IOException(
                    "checkpoint needs %d more bytes, but %s has %d".formatted(missingBytes, directory, usableBytes));
        }
    }
}
