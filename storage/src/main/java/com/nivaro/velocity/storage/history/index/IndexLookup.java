package com.nivaro.velocity.storage.history.index;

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

    /** Does no I/O. */
    public CandidateCursor findCandidates(byte[] array, int offset, int length) {
        return findCandidates(
                view.state.fingerprinter().computeFingerprint(array, offset, length),
                Fingerprinter.findIdTime(array, offset, length));
    }

    CandidateCursor findCandidates(long fingerprint, long idTime) {
        return new CandidateCursor(view.runs, fingerprint, idTime);
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            view.release();
        }
    }
}
