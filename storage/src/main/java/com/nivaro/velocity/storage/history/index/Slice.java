package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * Describes the files that hold a run's entries from {@code startFingerprint} up to {@code endFingerprint}. The main file
 * has the filter, then the newest entry of each fingerprint. All other entries are in the history file, so that the
 * versions of a hot key displace no other key from its home page.
 *
 * @param salt names the files, and is part of each page's checksum
 * @param homePageCount the number of pages over which the fingerprints are spread evenly
 * @param entryPageCount the number of entry pages in the main file
 */
record Slice(
        long salt,
        long startFingerprint,
        long endFingerprint,
        FilterShape filterShape,
        long fingerprintCount,
        int homePageCount,
        int entryPageCount,
        long historyEntryCount,
        int historyPageCount) {
    static final String FILE_PREFIX = "index-";

    Slice {
        if (startFingerprint >= endFingerprint
                || endFingerprint > Fingerprinter.END
                || homePageCount < 1
                || entryPageCount < 1) {
            throw new MalformedDataException(
                    "invalid slice with startFingerprint=%s, endFingerprint=%s, homePageCount=%s and entryPageCount=%s"
                            .formatted(startFingerprint, endFingerprint, homePageCount, entryPageCount));
        }
    }

    static Slice read(ByteReader reader) {
        return new Slice(
                reader.readLong(),
                reader.readCounter(),
                reader.readCounter(),
                new FilterShape(reader.readVarInt(), reader.readVarInt(), reader.readVarInt()),
                reader.readCounter(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readCounter(),
                reader.readVarInt());
    }

    static String getMainFileName(long salt) {
        return FILE_PREFIX + HexFormat.of().toHexDigits(salt);
    }

    static String getHistoryFileName(long salt) {
        return getMainFileName(salt) + "-history";
    }

    /** Returns the factor that turns a fingerprint's offset in a slice into an unsigned 64-bit fraction of its width. */
    static long computeScale(long startFingerprint, long endFingerprint) {
        return Long.divideUnsigned(-1L, endFingerprint - startFingerprint);
    }

    void write(ByteWriter writer) {
        writer.writeLong(salt)
                .writeVarLong(startFingerprint)
                .writeVarLong(endFingerprint)
                .writeVarLong(filterShape.planeCount())
                .writeVarLong(filterShape.shardCount())
                .writeVarLong(filterShape.shardWordCount())
                .writeVarLong(fingerprintCount)
                .writeVarLong(homePageCount)
                .writeVarLong(entryPageCount)
                .writeVarLong(historyEntryCount)
                .writeVarLong(historyPageCount);
    }

    PageFile getMainFile(Path directory) {
        return new PageFile(directory.resolve(getMainFileName(salt)), salt, filterShape.countPages() + entryPageCount);
    }

    /** The file does not exist if it has no pages. */
    PageFile getHistoryFile(Path directory) {
        return new PageFile(directory.resolve(getHistoryFileName(salt)), ~salt, historyPageCount);
    }

    List<PageFile> listFiles(Path directory) {
        return historyPageCount == 0
                ? List.of(getMainFile(directory))
                : List.of(getMainFile(directory), getHistoryFile(directory));
    }

    /** Returns the first page of the main file that can hold {@code fingerprint} or a higher one. */
    long findHomePage(long fingerprint) {
        long fraction = (fingerprint - startFingerprint) * computeScale(startFingerprint, endFingerprint);
        return filterShape.countPages()
                + Math.min(Math.unsignedMultiplyHigh(fraction, homePageCount), entryPageCount - 1);
    }
}
