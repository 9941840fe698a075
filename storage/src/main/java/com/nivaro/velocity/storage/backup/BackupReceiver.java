package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.checkpoint.FileVerifier;
import com.nivaro.velocity.storage.checkpoint.TransferFile;
import com.nivaro.velocity.storage.checkpoint.TransferStream;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Copies into a target those files of a {@link BackupSnapshot} that it lacks. For a bucket or an encrypted target, the
 * new files of one partition pass through a {@link StagingDirectory}. One thread uses it at a time, under one
 * acquisition of the target's lock.
 */
public final class BackupReceiver {
    private static final String PARTIAL_SUFFIX = "partial";
    private static final int UPLOAD_THREAD_COUNT = 4;
    private static final Pattern STORED_NAME =
            Pattern.compile("(.+\\.[0-9a-f]{16}\\.)(?:([0-9a-f]{8})(?:-\\d+)?|partial)");

    private final BackupTarget target;
    private final Pacer pacer;
    private final AtomicLong reusedBytes = new AtomicLong();
    private @Nullable FileGeneration generation;

    /** The files of one partition, and the sender's description of its cluster. */
    public record Result(byte[] settings, List<BackupFile> files) {}

    private record Offer(TransferFile file, long fingerprint) {
        String getStem() {
            return BackupFile.formatStem(file.name(), fingerprint);
        }

        BackupFile withChecksum(int checksum) {
            return new BackupFile(file.name(), file.byteCount(), fingerprint, checksum);
        }
    }

    public BackupReceiver(BackupTarget target, long bytesPerSecond) {
        this.target = target;
        pacer = new Pacer(bytesPerSecond);
    }

    /** Returns the bytes received so far. Any thread may call it. */
    public long getCopiedBytes() {
        return pacer.getAcquiredBytes();
    }

    /** Returns the size of the complete files that the target had already. Any thread may call it. */
    public long getReusedBytes() {
        return reusedBytes.get();
    }

    /** Returns once every file is durable. After an exception, a later call continues with the bytes received so far. */
    public Result receivePartition(int partition, InputStream input, OutputStream output) throws IOException {
        var stream = new TransferStream(input, output);
        try {
            var listing = new ByteReader(stream.receiveMessage());
            int version = listing.readByte();
            if (version != TransferStream.VERSION) {
                throw new MalformedDataException("version=%s, expected %s".formatted(version, TransferStream.VERSION));
            }
            byte[] settings = listing.readSizedBytes();
            List<Offer> offers = listing.readList(in -> new Offer(TransferFile.readFrom(in), in.readLong()));
            Path directory = target.getStore().findLocalPath(BackupTarget.formatObjectName(partition, ""));
            if (directory != null) {
                return new Result(
                        settings,
                        receiveFiles(stream, partition, offers, PrivateFiles.createDirectories(directory), false));
            }
            try (var staging = new StagingDirectory()) {
                return new Result(settings, receiveFiles(stream, partition, offers, staging.getPath(), true));
            }
        } catch (MalformedDataException cause) {
            throw new IOException("malformed backup transfer: " + cause.getMessage(), cause);
        }
    }

    static boolean isStoredName(String name) {
        return STORED_NAME.matcher(name).matches();
    }

    private List<BackupFile> receiveFiles(
            TransferStream stream, int partition, List<Offer> offers, Path directory, boolean isStaged)
            throws IOException {
        Map<String, Long> sizeByName = target.listFiles(partition);
        Map<String, List<Integer>> checksumsByStem = listChecksums(sizeByName.keySet());
        FileGeneration current = loadGeneration();
        List<BackupFile> files = new ArrayList<>();
        List<Offer> missingOffers = new ArrayList<>();
        var requests = new ByteWriter();
        for (Offer offer : offers) {
            Optional<BackupFile> reused = checksumsByStem.getOrDefault(offer.getStem(), List.of()).stream()
                    .map(checksum -> current.applyCurrentName(partition, offer.withChecksum(checksum)))
                    .filter(file -> sizeByName.getOrDefault(file.getStoredName(), -1L) == file.byteCount())
                    .findFirst();
            if (reused.isPresent()) {
                files.add(reused.get());
                reusedBytes.addAndGet(offer.file.byteCount());
            } else {
                missingOffers.add(offer);
            }
            requests.writeBoolean(reused.isEmpty());
        }
        stream.sendMessage(requests.toByteArray());
        for (Offer offer : missingOffers) {
            offer.file.receiveContent(stream, directory.resolve(offer.getStem() + PARTIAL_SUFFIX), pacer);
        }
        List<BackupFile> newFiles = new ArrayList<>();
        // Verifying a large file between two others could exceed the sender's timeout.
        try (CheckpointLinks links = linkReusedFiles(partition, files)) {
            verifyNewFiles(partition, links, directory, missingOffers);
        } catch (DamagedStoreException cause) {
            stream.reportResult(false);
            throw new DamagedStoreException("the node's checkpoint is damaged: " + cause.getMessage(), cause);
        }
        for (Offer offer : missingOffers) {
            newFiles.add(completeFile(partition, directory, offer));
        }
        Directories.syncPath(directory);
        stream.reportResult(true);
        if (isStaged) {
            uploadFiles(partition, directory, newFiles);
        }
        files.addAll(newFiles);
        return files;
    }

    /** Damage in the target is not the node's. */
    private CheckpointLinks linkReusedFiles(int partition, List<BackupFile> files) throws IOException {
        try {
            return CheckpointLinks.createLinks(target, partition, files);
        } catch (DamagedStoreException cause) {
            throw new ObjectStoreException(cause.getMessage() + "; delete it, and repeat the command", cause);
        }
    }

    /** Verifies the files' own checksums, so that damage on the node's disk never enters a backup. */
    private static void verifyNewFiles(int partition, CheckpointLinks links, Path directory, List<Offer> newOffers)
            throws IOException {
        Set<String> newNames = new HashSet<>();
        for (Offer offer : newOffers) {
            newNames.add(offer.file.name());
            links.addLink(offer.file.name(), directory.resolve(offer.getStem() + PARTIAL_SUFFIX));
        }
        FileVerifier.verifyFiles(links.directory(), partition, newNames::contains, new Pacer(Long.MAX_VALUE));
        if (newNames.contains(BackupFile.ENTRIES_NAME)) {
            ChunkFile.readChunks(links.directory().resolve(BackupFile.ENTRIES_NAME), _ -> {});
        }
    }

    private FileGeneration loadGeneration() throws IOException {
        if (generation == null) {
            generation = target.readGeneration();
        }
        return generation;
    }

    private BackupFile completeFile(int partition, Path directory, Offer offer) throws IOException {
        Path path = directory.resolve(offer.getStem() + PARTIAL_SUFFIX);
        BackupFile file =
                loadGeneration().applyCurrentName(partition, offer.withChecksum(BackupFile.computeChecksum(path)));
        Files.move(path, directory.resolve(file.getStoredName()), StandardCopyOption.ATOMIC_MOVE);
        return file;
    }

    private void uploadFiles(int partition, Path directory, List<BackupFile> files) throws IOException {
        ParallelTasks.runForEach(files, UPLOAD_THREAD_COUNT, file -> {
            Path path = directory.resolve(file.getStoredName());
            target.getStore().writeObject(BackupTarget.formatObjectName(partition, file.getStoredName()), output -> {
                try (InputStream input = Files.newInputStream(path)) {
                    file.copyVerified(input, output, path.toString());
                }
            });
        });
    }

    private static Map<String, List<Integer>> listChecksums(Set<String> names) {
        Map<String, List<Integer>> checksumsByStem = new HashMap<>();
        for (String name : names) {
            Matcher parts = STORED_NAME.matcher(name);
            if (parts.matches() && parts.group(2) != null) {
                checksumsByStem
                        .computeIfAbsent(parts.group(1), _ -> new ArrayList<>())
                        .add(HexFormat.fromHexDigits(parts.group(2)));
            }
        }
        return checksumsByStem;
    }
}
