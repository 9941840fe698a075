package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.BatchReads;
import com.nivaro.velocity.storage.file.CachedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps the files of one published state open. Several threads may use it until it is closed. */
public final class IndexLookup implements AutoCloseable {
    private final IndexView view;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    IndexLookup(IndexView view) {
        this.view = view;
    }

    public IndexState getState() {
        return view.state;
    }

    /** Returns a cursor for each key. Reads the pages of their first addresses together, where the system can. */
    public List<CandidateCursor> findCandidates(List<byte[]> keys) throws IOException {
        List<CandidateCursor> cursors = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            cursors.add(findCandidates(key, 0, key.length));
        }
        readFirstPages(cursors);
        return cursors;
    }

    /** Does no I/O. */
    public CandidateCursor findCandidates(byte[] array, int offset, int length) {
        return findCandidates(
                view.state.fingerprinter().computeFingerprint(array, offset, length),
                Fingerprinter.findIdTime(array, offset, length));
    }

    CandidateCursor findCandidates(long fingerprint, long idTime) {
        return new CandidateCursor(view.runs, fingerprint, idTime);
    }

    /** A single page is left to its cursor, because a blocking read is as cheap. */
    static void readFirstPages(List<CandidateCursor> cursors) throws IOException {
        while (tryReadPendingPages(cursors)) {}
    }

    private static boolean tryReadPendingPages(List<CandidateCursor> cursors) throws IOException {
        List<BatchReads.Request> requests = new ArrayList<>();
        List<CachedFile.Handle> handles = new ArrayList<>();
        try {
            for (CandidateCursor cursor : cursors) {
                if (cursor.needsPage()) {
                    requests.add(cursor.createRequest(handles));
                }
            }
            return requests.size() > 1 && BatchReads.tryReadBlocks(requests);
        } finally {
            handles.forEach(CachedFile.Handle::close);
        }
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            view.release();
        }
    }
}
