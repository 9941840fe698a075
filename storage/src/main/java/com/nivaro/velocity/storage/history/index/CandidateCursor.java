package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lists the addresses of the blocks that may hold a key, newest first, and reads pages only as far as it is advanced.
 * An address may repeat, belong to another key or be in a deleted segment. Not thread-safe.
 *
 * <p>To issue the reads of many keys together, call {@link #pollAddress} on each cursor, read the pending pages in any
 * way, and pass them to {@link #acceptPage}.
 */
public final class CandidateCursor {
    /** A result of {@link #pollAddress}. */
    public static final long NEEDS_PAGE = -2;

    private static final long[] NO_ORDINALS = {};
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(() ->
            new Scratch(DirectFiles.allocateAligned(PageFile.PAGE_BYTES), PageFile.createPage(), new EntryPage()));

    private final IndexView.OpenRun[] runs;
    private final long fingerprint;
    private final long idTime;
    private int runIndex = -1;
    private long[] ordinals = NO_ORDINALS;
    private int ordinalIndex;
    private int readCount;

    /** The slice that has the pending page, or null if the current run has no more. */
    private @Nullable OpenSlice slice;

    private @Nullable HistorySearch search;
    private boolean readsHistory;
    private long pageIndex;

    private record Scratch(ByteBuffer buffer, byte[] page, EntryPage entries) {}

    CandidateCursor(IndexView.OpenRun[] runs, long fingerprint, long idTime) {
        this.runs = runs;
        this.fingerprint = fingerprint;
        this.idTime = idTime;
    }

    /** Blocks for the pages that it needs. Returns {@link RunIndex#NO_ADDRESS} after the last address. */
    public long readNextAddress() throws IOException {
        long address = pollAddress();
        for (; address == NEEDS_PAGE; address = pollAddress()) {
            ByteBuffer buffer = SCRATCH.get().buffer.clear().limit(PageFile.PAGE_BYTES);
            getPendingFile().file.readPages(getPendingChannel(), pageIndex, buffer);
            acceptPage(buffer);
        }
        return address;
    }

    /** Returns the next address, {@link RunIndex#NO_ADDRESS} after the last, or {@link #NEEDS_PAGE}. Does no I/O. */
    public long pollAddress() {
        if (ordinalIndex < ordinals.length) {
            return runs[runIndex].run().addresses().getAddress(ordinals[ordinalIndex++]);
        }
        while (slice == null && runIndex + 1 < runs.length) {
            IndexView.OpenRun run = runs[++runIndex];
            OpenSlice candidate = run.run().idRanges().mayContain(idTime) ? run.findSlice(fingerprint) : null;
            if (candidate != null && candidate.filter.mayContain(fingerprint)) {
                slice = candidate;
                readsHistory = false;
                pageIndex = candidate.slice.findHomePage(fingerprint);
            }
        }
        return slice == null ? RunIndex.NO_ADDRESS : NEEDS_PAGE;
    }

    /** The channel may use direct I/O, so it needs an aligned native buffer. */
    public FileChannel getPendingChannel() throws IOException {
        return getPendingFile().getChannel();
    }

    public long getPendingOffset() {
        return pageIndex * PageFile.PAGE_BYTES;
    }

    /** Takes the 4 KiB at {@link #getPendingOffset} from the remaining bytes of {@code buffer}. */
    public void acceptPage(ByteBuffer buffer) throws DamagedStoreException {
        Scratch scratch = SCRATCH.get();
        EntryPage entries = scratch.entries;
        PageFile file = getPendingFile().file;
        file.takePage(buffer, pageIndex, scratch.page);
        entries.decodePage(scratch.page, runs[runIndex].run().addresses(), file, pageIndex);
        readCount++;
        if (search != null && !search.acceptPage(entries)) {
            pageIndex = search.getPageIndex();
            return;
        }
        search = null;
        int start = entries.findCeilingIndex(fingerprint);
        ordinals = Arrays.copyOfRange(entries.ordinals, start, entries.findCeilingIndex(fingerprint + 1));
        ordinalIndex = 0;
        Slice current = Objects.requireNonNull(slice).slice;
        if (entries.nextFingerprint <= fingerprint) {
            pageIndex++;
        } else if (!readsHistory && ordinals.length > 0 && current.historyPageCount() > 0) {
            readsHistory = true;
            search = new HistorySearch(current, fingerprint);
            pageIndex = search.getPageIndex();
        } else {
            slice = null;
        }
    }

    /** Returns the number of pages read so far. */
    public int getReadCount() {
        return readCount;
    }

    private OpenSlice.SharedFile getPendingFile() {
        OpenSlice pending = Objects.requireNonNull(slice, "no page is pending");
        return readsHistory ? pending.historyFile : pending.mainFile;
    }
}
