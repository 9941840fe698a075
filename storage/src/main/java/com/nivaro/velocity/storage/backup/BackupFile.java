package com.nivaro.velocity.storage.backup;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.checkpoint.TransferFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file of a backup. Backups share it for as long as their sources offer a file with the same name and fingerprint.
 *
 * @param fingerprint the content hash in the manifest, or else {@link #computeFingerprint}
 * @param checksum the CRC-32C of the whole file
 * @param generation distinguishes the stored name from those that a prune has retired; see {@link FileGeneration}
 */
public record BackupFile(String name, long byteCount, long fingerprint, int checksum, long generation) {
    /** The name of the log entries that follow the checkpoint. */
    static final String ENTRIES_NAME = "entries";

    private static final int FINGERPRINT_BYTES = 16 << 10;
    private static final Pattern STORED_NAME =
            Pattern.compile("(.+)\\.([0-9a-f]{16})\\.([0-9a-f]{8})(?:-([1-9][0-9]{0,17}))?");

    public BackupFile(String name, long byteCount, long fingerprint, int checksum) {
        this(name, byteCount, fingerprint, checksum, 0);
    }

    /**
     * Identifies an immutable file by its size and its end, which holds an index file's salted checksum or a chunk
     * file's checksum of everything. Names do not suffice: each replica numbers its own files.
     */
    static long computeFingerprint(Path path, long byteCount, Pacer pacer) throws IOException {
        try (var content = new RandomAccessFile(path.toFile(), "r")) {
            byte[] end = new byte[(int) Math.min(FINGERPRINT_BYTES, byteCount)];
            pacer.acquireBytes(end.length);
            content.seek(byteCount - end.length);
            content.readFully(end);
            return Hashing.xxh3_64(byteCount).hashBytesToLong(end);
        }
    }

    static int computeChecksum(Path path) throws IOException {
        try (var input = new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
            copyStream(input, OutputStream.nullOutputStream());
            return (int) input.getChecksum().getValue();
        }
    }

    /** Returns the stored name of a file without its last part, which starts with the checksum or is {@code partial}. */
    static String formatStem(String name, long fingerprint) {
        return String.format(Locale.ROOT, "%s.%016x.", name.replace('/', '_'), fingerprint);
    }

    /** Inverts {@link #getStoredName}, except that a slash stays replaced. Returns null for any other name. */
    static @Nullable BackupFile parseStoredName(String storedName, long byteCount) {
        Matcher parts = STORED_NAME.matcher(storedName);
        return parts.matches()
                ? new BackupFile(
                        parts.group(1),
                        byteCount,
                        HexFormat.fromHexDigitsToLong(parts.group(2)),
                        HexFormat.fromHexDigits(parts.group(3)),
                        parts.group(4) == null ? 0 : Long.parseLong(parts.group(4)))
                : null;
    }

    static BackupFile readFrom(ByteReader in, boolean hasGeneration) {
        TransferFile file = TransferFile.readFrom(in);
        return new BackupFile(
                file.name(), file.byteCount(), in.readLong(), in.readInt(), hasGeneration ? in.readVarLong() : 0);
    }

    void writeTo(ByteWriter out, boolean hasGeneration) {
        new TransferFile(name, byteCount).writeTo(out);
        out.writeLong(fingerprint).writeInt(checksum);
        if (hasGeneration) {
            out.writeVarLong(generation);
        }
    }

    BackupFile withGeneration(long newGeneration) {
        return new BackupFile(name, byteCount, fingerprint, checksum, newGeneration);
    }

    public String getStoredName() {
        return formatStem(name, fingerprint)
                + HexFormat.of().toHexDigits(checksum)
                + (generation == 0 ? "" : "-" + generation);
    }

    /** Copies this file's {@code content} to {@code output}; the exception names {@code location} if it is not intact. */
    void copyVerified(InputStream content, OutputStream output, String location) throws IOException {
        var input = new CheckedInputStream(content, new CRC32C());
        requireSize(copyStream(input, output), location);
        if ((int) input.getChecksum().getValue() != checksum) {
            throw new DamagedStoreException(location + " fails its checksum");
        }
    }

    void requireSize(long storedBytes, String location) throws IOException {
        if (storedBytes != byteCount) {
            throw new DamagedStoreException("%s has %s bytes, expected %s".formatted(location, storedBytes, byteCount));
        }
    }

    private static long copyStream(InputStream input, OutputStream output) throws IOException {
        byte[] block = new byte[Pacer.STEP_BYTES];
        long copiedBytes = 0;
        for (int length = input.read(block); length >= 0; length = input.read(block)) {
            output.write(block, 0, length);
            copiedBytes += length;
        }
        return copiedBytes;
    }
}
