package com.nivaro.velocity.simulator;

import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.PaymentRead;
import com.nivaro.velocity.simulator.history.PaymentQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.FeedQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.ListingQuery;
import com.nivaro.velocity.simulator.history.PaymentResult.Events;
import com.nivaro.velocity.simulator.history.PaymentResult.Outcomes;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.PaymentValues;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the reads of the stream {@code payments}, and follows listings and the feed to their last pages. */
final class PaymentReader {
    private static final long READ_TIMEOUT_MILLIS = 150;

    /** The lowest limit of pending requests that a run has. */
    private static final int CONCURRENCY = 8;

    private final SimulatedClients clients;
    private int runningCount;

    PaymentReader(SimulatedClients clients) {
        this.clients = clients;
    }

    /** Reads each page from another node, and ends at the first error. */
    void startRead(PaymentQuery query, long maxStalenessMillis) {
        var read = new PaymentRead(query, new Bounds(maxStalenessMillis, List.of()));
        clients.sendAttempt(read, clients.pickNodeId(read), READ_TIMEOUT_MILLIS, response -> {
            PaymentQuery next = findNextPage(query, response);
            if (next != null) {
                startRead(next, maxStalenessMillis);
            }
        });
    }

    /**
     * Sends {@code node} those of {@code queries} whose partition it holds.
     *
     * @param retries whether to repeat each until it is answered, instead of ending at a timeout or a similar error
     */
    void startAudit(SimulatedNode node, List<PaymentQuery> queries, boolean retries) {
        Deque<PaymentQuery> remaining = new ArrayDeque<>(queries);
        remaining.removeIf(query -> !clients.listHolders(createRead(query)).contains(node));
        for (int count = 0; count < CONCURRENCY; count++) {
            runningCount++;
            sendNextQuery(node.getId(), remaining, retries);
        }
    }

    /** Returns whether every audit has ended. */
    boolean isIdle() {
        return runningCount == 0;
    }

    private void sendNextQuery(int nodeId, Deque<PaymentQuery> remaining, boolean retries) {
        PaymentQuery query = remaining.poll();
        if (query == null) {
            runningCount--;
            return;
        }
        Consumer<Response> callback = response -> {
            if (response instanceof Refusal refusal && refusal.code().isRetryable()) {
                runningCount--;
                return;
            }
            PaymentQuery next = findNextPage(query, response);
            if (next != null) {
                remaining.addFirst(next);
            }
            sendNextQuery(nodeId, remaining, retries);
        };
        if (retries) {
            clients.execute(createRead(query), nodeId, callback);
        } else {
            clients.sendAttempt(createRead(query), nodeId, READ_TIMEOUT_MILLIS, callback);
        }
    }

    private static PaymentRead createRead(PaymentQuery query) {
        return new PaymentRead(query, Bounds.LINEARIZABLE);
    }

    private static @Nullable PaymentQuery findNextPage(PaymentQuery query, Response response) {
        if (query instanceof ListingQuery listing
                && response instanceof PaymentValues(Response.ReadHeader _, Events page)
                && !page.cursor().isEmpty()) {
            long endOffset = page.events().isEmpty()
                    ? listing.endOffset()
                    : page.events().getLast().position().offset();
            return new ListingQuery(listing.card(), listing.limit(), page.cursor(), endOffset);
        }
        if (query instanceof FeedQuery feed
                && response instanceof PaymentValues(Response.ReadHeader _, Outcomes page)) {
            long passedCount = page.outcomes().size() + page.erasedCount();
            long lastOffset = page.outcomes().isEmpty()
                    ? feed.lastOffset()
                    : page.outcomes().getLast().effect().position().offset();
            return passedCount == 0 ? null : new FeedQuery(feed.key(), feed.skipCount() + passedCount, lastOffset);
        }
        return null;
    }
}
