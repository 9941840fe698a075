package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.checkpoint.CheckpointSnapshot;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.TransferFile;
import com.nivaro.velocity.storage.checkpoint.TransferStream;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Hard links to the files of one checkpoint, which a node retains for a backup, and the sending end of their copy. */
public final class BackupSnapshot {
    private final PartitionStore store;
    private final CheckpointSnapshot snapshot;
    private final Path directory;
    private final Pacer pacer;
    private volatile List<TransferFile> files;

    /** Retains the last checkpoint of {@code store}, which must be at {@code minimumIndex} or later. */
    public BackupSnapshot(PartitionStore store, long minimumIndex) throws IOException {
        this.store = store;
        snapshot = store.getSnapshots().linkCheckpoint(minimumIndex);
        directory = snapshot.directory();
        files = snapshot.files();
        pacer = store.getTransfers().getTransferPacer();
    }

    /** Adds the log entries that follow the checkpoint, and returns the size of all files. */
    public long addEntries(List<byte[]> chunks) throws IOException {
        Path path = directory.resolve(BackupFile.ENTRIES_NAME);
        ChunkFile.writeChunks(path, chunks, pacer);
        var entries = new TransferFile(BackupFile.ENTRIES_NAME, Files.size(path));
        files = Stream.concat(snapshot.files().stream(), Stream.of(entries)).toList();
        return files.stream().mapToLong(TransferFile::byteCount).sum();
    }

    /** Serves one {@link BackupReceiver#receivePartition} call. {@code settings} go into the backup's catalog. */
    public void sendFiles(InputStream input, OutputStream output, byte[] settings) throws IOException {
        store.getTransfers().runSend(() -> trySendFiles(input, output, settings));
    }

    /** Returns false if the receiver found the files damaged. */
    private boolean trySendFiles(InputStream input, OutputStream output, byte[] settings) throws IOException {
        var stream = new TransferStream(input, output);
        var listing = new ByteWriter().writeByte(TransferStream.VERSION).writeSizedBytes(settings);
        listing.writeVarLong(files.size());
        for (TransferFile file : files) {
            file.writeTo(listing);
            Long contentHash = snapshot.contentHashes().get(file.name());
            listing.writeLong(
                    contentHash != null
                            ? contentHash
                            : BackupFile.computeFingerprint(directory.resolve(file.name()), file.byteCount(), pacer));
        }
        stream.sendMessage(listing.toByteArray());
        var requests = new ByteReader(stream.receiveMessage());
        for (TransferFile file : files) {
            if (requests.readBoolean()) {
                file.sendContent(stream, directory.resolve(file.name()), pacer);
            }
        }
        return stream.receiveBoolean();
    }

    public void deleteFiles() throws IOException {
        store.getSnapshots().discardSnapshot(snapshot);
    }
}
