package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.storage.backup.ObjectStoreException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The files that a search for erasures could not read. Thread-safe. */
final class UnreadFiles {
    private final Set<String> problems = new ConcurrentSkipListSet<>();
    private final Set<String> warnings = new ConcurrentSkipListSet<>();

    /** Returns a message that names the file at {@code location}. Throws if the failure is an interruption. */
    static String describeFailure(String location, Exception failure) throws InterruptedIOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("the command was interrupted");
        }
        return failure instanceof DamagedStoreException || failure instanceof ObjectStoreException
                ? String.valueOf(failure.getMessage())
                : "%s cannot be read: %s".formatted(location, failure);
    }

    /** A file that is not {@code isNeeded} only gives a warning. */
    void addProblem(String message, boolean isNeeded) {
        (isNeeded ? problems : warnings).add(message);
    }

    List<String> listProblems() {
        return List.copyOf(problems);
    }

    List<String> listWarnings() {
        return List.copyOf(warnings);
    }
}
