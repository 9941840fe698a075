package com.nivaro.velocity.engine.request;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.IdentityHashMap;

/**
 * Bounds one queue of requests so that a connection that fills it does not lock out the others: a reserve beyond the
 * limit is only for connections with little in the queue. Nothing is counted while the queue is less than half full.
 */
public final class QueueAdmission {
    private static final int RESERVE_DIVISOR = 8;
    private static final int SESSION_RESERVE_DIVISOR = 128;

    private final int maxWeight;
    private final IdentityHashMap<ClientSession, Integer> weightBySession = new IdentityHashMap<>();

    public QueueAdmission(int maxWeight) {
        this.maxWeight = maxWeight;
    }

    public boolean hasRoom(ClientSession session, int queueWeight) {
        return queueWeight < maxWeight
                || (queueWeight < maxWeight + maxWeight / RESERVE_DIVISOR
                        && weightBySession.getOrDefault(session.getConnection(), 0)
                                < maxWeight / SESSION_RESERVE_DIVISOR);
    }

    /** Returns the request to queue in place of {@code request}. It counts until it is answered or abandoned. */
    public Request admitRequest(Request request, int weight, int queueWeight) {
        if (queueWeight < maxWeight / 2) {
            return request;
        }
        weightBySession.merge(request.session().getConnection(), weight, Integer::sum);
        return new Request(
                new CountedSession(request.session(), weight),
                request.id(),
                request.startNanos(),
                request.deadlineNanos(),
                request.sample());
    }

    /** The session of one counted request. */
    private final class CountedSession implements ClientSession {
        private final ClientSession session;
        private final int weight;
        private boolean isReleased;

        CountedSession(ClientSession session, int weight) {
            this.session = session;
            this.weight = weight;
        }

        @Override
        public ByteWriter beginResponse() {
            releaseWeight();
            return session.beginResponse();
        }

        @Override
        public boolean isClosed() {
            return session.isClosed();
        }

        @Override
        public boolean hasUnknownAttempt() {
            return session.hasUnknownAttempt();
        }

        @Override
        public boolean isBacklogged() {
            return session.isBacklogged();
        }

        @Override
        public void abandonRequest() {
            releaseWeight();
        }

        @Override
        public boolean tryDelegateAnswer(long requestId, long entryIndex, int commandIndex) {
            boolean isDelegated = session.tryDelegateAnswer(requestId, entryIndex, commandIndex);
            if (isDelegated) {
                releaseWeight();
            }
            return isDelegated;
        }

        private void releaseWeight() {
            if (!isReleased) {
                isReleased = true;
                weightBySession.computeIfPresent(
                        session.getConnection(), (_, total) -> total == weight ? null : total - weight);
            }
        }
    }
}
