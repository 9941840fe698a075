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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Copies into a backup directory those files of a {@link BackupSnapshot} that it lacks. One thread uses it at a time. */
public final class BackupReceiver {
    private static final String PARTIAL_SUFFIX = "partial";
    private static final Pattern STORED_NAME = Pattern.compile("(.+\\.[0-9a-f]{16}\\.)([0-9a-f]{8}|partial)");

    private final BackupDirectory target;
    private final Pacer pacer;
    private final AtomicLong reusedBytes = new AtomicLong();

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

    public BackupReceiver(BackupDirectory target, long bytesPerSecond) {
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
            return new Result(settings, receiveFiles(stream, partition, offers));
        } catch (MalformedDataException cause) {
            throw new IOException("malformed backup transfer: " + cause.getMessage(), cause);
        }
    }

    static boolean isStoredFile(Path path) {
        return STORED_NAME.matcher(path.getFileName().toString()).matches();
    }

    private List<BackupFile> receiveFiles(TransferStream stream, int partition, List<Offer> offers) throws IOException {
        Path directory = PrivateFiles.createDirectories(target.getPartitionDirectory(partition));
        Map<String, Path> completePathByStem = listCompleteFiles(directory);
        List<BackupFile> files = new ArrayList<>();
        List<Offer> missingOffers = new ArrayList<>();
        var requests = new ByteWriter();
        for (Offer offer : offers) {
            Path path = completePathByStem.get(offer.getStem());
            boolean isMissing = true;
            if (path != null && Files.size(path) == offer.file.byteCount()) {
                String checksum =
                        path.getFileName().toString().substring(offer.getStem().length());
                files.add(offer.withChecksum(HexFormat.fromHexDigits(checksum)));
                reusedBytes.addAndGet(offer.file.byteCount());
                isMissing = false;
            } else {
                missingOffers.add(offer);
            }
            requests.writeBoolean(isMissing);
        }
        stream.sendMessage(requests.toByteArray());
        for (Offer offer : missingOffers) {
            offer.file.receiveContent(stream, directory.resolve(offer.getStem() + PARTIAL_SUFFIX), pacer);
        }
        // Verifying a large file between two others could exceed the sender's timeout.
        try {
            verifyNewFiles(partition, files, missingOffers);
        } catch (DamagedStoreException cause) {
            stream.reportResult(false);
            throw new DamagedStoreException("the node's checkpoint is damaged: " + cause.getMessage(), cause);
        }
        for (Offer offer : missingOffers) {
            files.add(completeFile(directory, offer));
        }
        Directories.syncPath(directory);
        stream.reportResult(true);
        return files;
    }

    /** Verifies the files' own checksums, so that damage on the node's disk never enters a backup. */
    private void verifyNewFiles(int partition, List<BackupFile> reusedFiles, List<Offer> newOffers) throws IOException {
        Map<String, String> storedNames = BackupFile.listStoredNames(reusedFiles);
        Set<String> reusedNames = Set.copyOf(storedNames.keySet());
        newOffers.forEach(offer -> storedNames.put(offer.file.name(), offer.getStem() + PARTIAL_SUFFIX));
        try (var links = CheckpointLinks.createLinks(target.getPartitionDirectory(partition), storedNames)) {
            FileVerifier.verifyFiles(
                    links.directory(), partition, name -> !reusedNames.contains(name), new Pacer(Long.MAX_VALUE));
            if (storedNames.containsKey(BackupFile.ENTRIES_NAME)) {
                ChunkFile.readChunks(links.directory().resolve(BackupFile.ENTRIES_NAME), _ -> {});
            }
        }
    }

    private static BackupFile completeFile(Path directory, Offer offer) throws IOException {
        Path path = directory.resolve(offer.getStem() + PARTIAL_SUFFIX);
        BackupFile file = offer.withChecksum(BackupFile.copyContent(path, OutputStream.nullOutputStream()));
        Files.move(path, directory.resolve(file.getStoredName()), StandardCopyOption.ATOMIC_MOVE);
        return file;
    }

    private static Map<String, Path> listCompleteFiles(Path directory) throws IOException {
        Map<String, Path> pathByStem = new HashMap<>();
        for (Path path : Directories.listChildren(directory)) {
            Matcher name = STORED_NAME.matcher(path.getFileName().toString());
            if (name.matches() && !name.group(2).equals(PARTIAL_SUFFIX)) {
                pathByStem.put(name.group(1), path);
            }
        }
        return pathByStem;
    }
}
