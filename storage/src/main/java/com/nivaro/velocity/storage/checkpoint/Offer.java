package com.nivaro.velocity.storage.checkpoint;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.history.HistoryState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A file as the sender of a transfer lists it. {@code contentHash} is {@link #NO_HASH} if the sender has none. */
record Offer(TransferFile file, long contentHash) {
    static final long NO_HASH = 0;

    /** The end of a window segment has the checksum of all its chunks. */
    private static final int HASHED_WINDOW_BYTES = 4096;

    private static final String INDEX_PREFIX = "index-";

    static Offer readFrom(ByteReader in) {
        return new Offer(TransferFile.readFrom(in), in.readLong());
    }

    /** Lists the files of {@code snapshot} in their order. Reads the end of each window segment. */
    static List<Offer> listOffers(CheckpointSnapshot snapshot) throws IOException {
        List<Offer> offers = new ArrayList<>();
        for (TransferFile file : snapshot.files()) {
            offers.add(new Offer(
                    file,
                    Manifest.WindowSegment.isFileName(file.name())
                            ? hashEnd(snapshot.directory().resolve(file.name()), file.byteCount())
                            : snapshot.contentHashes().getOrDefault(file.name(), NO_HASH)));
        }
        return offers;
    }

    static List<Offer> listHistoryOffers(HistoryState history) {
        Map<String, Long> hashes = history.segments().listContentHashes();
        return history.listFiles().entrySet().stream()
                .map(file -> new Offer(
                        new TransferFile(file.getKey(), file.getValue()), hashes.getOrDefault(file.getKey(), NO_HASH)))
                .toList();
    }

    void writeTo(ByteWriter out) {
        file.writeTo(out);
        out.writeLong(contentHash);
    }

    String getName() {
        return file.name();
    }

    /** Returns whether equal offers have equal content. An index file needs no hash, because its name is random. */
    boolean identifiesContent() {
        return contentHash != NO_HASH || getName().startsWith(INDEX_PREFIX);
    }

    boolean isHistoryFile() {
        return !Manifest.WindowSegment.isFileName(getName()) && !getName().equals(Manifest.FILE_NAME);
    }

    private static long hashEnd(Path path, long byteCount) throws IOException {
        ByteBuffer end = ByteBuffer.allocate((int) Math.min(HASHED_WINDOW_BYTES, byteCount));
        try (FileChannel channel = FileChannel.open(path)) {
            while (end.hasRemaining()) {
                if (channel.read(end, byteCount - end.remaining()) < 0) {
                    throw new DamagedStoreException("%s has less than %s bytes".formatted(path, byteCount));
                }
            }
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
        return Hashing.xxh3_64().hashBytesToLong(end.array());
    }
}
