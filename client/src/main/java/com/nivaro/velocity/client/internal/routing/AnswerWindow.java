package com.nivaro.velocity.client.internal.routing;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the writes in transit to one partition while its answers are large. A node closes a connection with too many
 * unsent answers, and sending all writes again would only repeat that. Confined to the I/O thread.
 */
final class AnswerWindow {
    private static final int MIN_LARGE_ANSWER_BYTES = 16 << 10;
    private static final int MAX_WINDOW_BYTES = 2 << 20;

    private final Set<Request<?>> admittedWrites = new HashSet<>();
    private final Set<Request<?>> waitingWrites = new LinkedHashSet<>();

    /** The largest recent size, which each smaller answer lowers by an eighth. */
    private int answerBytes;

    void recordAnswer(int byteCount) {
        answerBytes = Math.max(byteCount, answerBytes - answerBytes / 8);
    }

    /** Returns whether {@code write} may be sent. Otherwise {@link #admitNextWrite} returns it later. */
    boolean tryAdmit(Request<?> write) {
        if ((answerBytes < MIN_LARGE_ANSWER_BYTES && waitingWrites.isEmpty()) || admittedWrites.contains(write)) {
            return true;
        }
        boolean isAdmitted = waitingWrites.isEmpty() && hasCapacity();
        (isAdmitted ? admittedWrites : waitingWrites).add(write);
        return isAdmitted;
    }

    void removeWrite(Request<?> write) {
        if (!admittedWrites.isEmpty() && !admittedWrites.remove(write)) {
            waitingWrites.remove(write);
        }
    }

    /** Returns the first waiting write if it may be sent now, or null. */
    @Nullable
    Request<?> admitNextWrite() {
        if (waitingWrites.isEmpty() || !hasCapacity()) {
            return null;
        }
        Request<?> write = waitingWrites.iterator().next();
        waitingWrites.remove(write);
        admittedWrites.add(write);
        return write;
    }

    private boolean hasCapacity() {
        return answerBytes < MIN_LARGE_ANSWER_BYTES
                || admittedWrites.size() < Math.max(1, MAX_WINDOW_BYTES / answerBytes);
    }
}
