package com.nivaro.velocity.storage.history;

import java.io.IOException;

/** A change of a {@link HistoryStore} whose slow part has run beside other updates. Close it after any use. */
public interface HistoryUpdate extends AutoCloseable {
    /** Makes a state durable, together with the entries of the store's directory. */
    interface Committer {
        void commitState(HistoryState state) throws IOException;
    }

    /** Commits and publishes the change. The caller serializes it with other updates, as it does appends. */
    void applyUpdate(Committer committer) throws IOException;

    @Override
    void close();
}
