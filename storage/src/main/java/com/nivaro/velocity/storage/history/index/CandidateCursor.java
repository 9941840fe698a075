package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.BatchReads;
import com.nivaro.velocity.storage.file.CachedFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DeferredReads;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.NativeFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lists the addresses of the blocks that may hold a key, newest first, and reads pages only as far as it is advanced.
 * An address may repeat, belong to another key or be in a deleted segment. Not thread-safe.
 */
public final class CandidateCursor {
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
    private int addressCount;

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
        while (needsPage()) {
            ByteBuffer buffer = SCRATCH.get().buffer.clear().limit(PageFile.PAGE_BYTES);
            OpenSlice.SharedFile pending = getPendingFile();
            try (CachedFile.Handle handle = pending.cached.acquireHandle()) {
                if (DeferredReads.tryReadBlock(handle.getNativeFile(), pageIndex * PageFile.PAGE_BYTES, buffer)) {
                    buffer.flip();
                } else {
                    pending.file.readPages(handle.getChannel(), pageIndex, buffer);
                }
            }
            acceptPage(buffer);
        }
        if (ordinalIndex == ordinals.length) {
            return RunIndex.NO_ADDRESS;
        }
        addressCount++;
        return runs[runIndex].run().addresses().getAddress(ordinals[ordinalIndex++]);
    }

    /** Returns the number of addresses returned so far. */
    public int getAddressCount() {
        return addressCount;
    }

    /** Returns the number of pages read so far. */
    public int getReadCount() {
        return readCount;
    }

    /** Skips the runs that cannot have the key, and returns whether the next address, or the end, is still unknown. */
    boolean needsPage() {
        if (ordinalIndex < ordinals.length) {
            return false;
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
        return slice != null;
    }

    /** Returns the read of the page that {@link #needsPage} has found missing. The caller closes {@code handles} after it. */
    BatchReads.Request createRequest(List<CachedFile.Handle> handles) {
        CachedFile.Handle handle = getPendingFile().cached.acquireHandle();
        handles.add(handle);
        return new BatchReads.Request() {
            @Override
            public NativeFile getFile() {
                return handle.getNativeFile();
            }

            @Override
            public long getFileOffset() {
                return pageIndex * PageFile.PAGE_BYTES;
            }

            @Override
            public void acceptBlock(ByteBuffer block) throws DamagedStoreException {
                acceptPage(block);
            }
        };
    }

    private void acceptPage(ByteBuffer buffer) throws DamagedStoreException {
        Scratch scratch = SCRATCH.get();
        EntryPage entries = scratch.entries;
        PageFile file = getPendingFile().file;
        file.takePage(buffer, pageIndex, scratch.page);
        entries.decodePage(
                scratch.page, runs[runIndex].run().addresses(), fingerprint, fingerprint + 1, file, pageIndex);
        readCount++;
        if (search != null && !search.acceptPage(entries)) {
            pageIndex = search.getPageIndex();
            return;
        }
        search = null;
        ordinals = Arrays.copyOf(entries.ordinals, entries.entryCount);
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

    private OpenSlice.SharedFile getPendingFile() {
        OpenSlice pending = Objects.requireNonNull(slice, "no page is pending");
        return readsHistory ? pending.historyFile : pending.mainFile;
    }
}
