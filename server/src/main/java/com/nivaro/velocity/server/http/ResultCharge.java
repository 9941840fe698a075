package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.EventPage;
import com.nivaro.velocity.client.EventResult;
import com.nivaro.velocity.client.KeyFeatures;
import com.nivaro.velocity.client.ListedEvent;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.StateResult;
import com.nivaro.velocity.client.StoredEvent;
import com.nivaro.velocity.protocol.ErrorCode;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request's share of the {@link BufferBudget}, for the answers that it holds until its response is encoded. Thread-safe. */
final class ResultCharge {
    private static final int VALUE_BYTES = 16;
    private static final long MAP_ENTRY_BYTES = 64;

    // The objects around the values of an included key. A small request can name thousands of those keys.
    private static final int INCLUDED_ANSWER_BYTES = 256;
    private static final int INCLUDED_READ_BYTES = 1024;

    private final BufferBudget budget;
    private long chargedBytes;
    private boolean isReleased;

    ResultCharge(BufferBudget budget) {
        this.budget = budget;
    }

    /** Returns about the size of the values of {@code result}. */
    static long estimateBytes(@Nullable Object result) {
        return switch (result) {
            case String text -> VALUE_BYTES + text.length();
            case Map<?, ?> members -> members.size() * MAP_ENTRY_BYTES + sumBytes(members.values());
            case Aggregates aggregates -> ValueSizes.sumBytes(aggregates);
            case AppendResult append ->
                estimateBytes(append.aggregates())
                        + estimateBytes(append.included())
                        + sumBytes(append.features().values())
                        + (long) (append.included().size() + append.features().size()) * INCLUDED_ANSWER_BYTES
                        + (long) append.missing().size() * Long.BYTES
                        + estimateBytes(append.decision());
            case KeyFeatures features -> estimateBytes(features.aggregates());
            case DecisionResult decision -> estimateBytes(decision.values()) + estimateBytes(decision.state());
            case ReadResult read -> estimateBytes(read.aggregates()) + estimateBytes(read.sources());
            case EventResult read -> estimateBytes(read.event());
            case StoredEvent event -> estimateBytes(event.fields());
            case EventPage page -> sumBytes(page.events());
            case ListedEvent event ->
                estimateBytes(event.id()) + estimateBytes(event.fields()) + estimateBytes(event.decision());
            case StateResult read -> estimateBytes(read.state());
            case Problem problem -> estimateBytes(problem.detail());
            case null, default -> VALUE_BYTES;
        };
    }

    /** Returns false, and releases the whole share, if the budget cannot hold {@code byteCount} more. */
    synchronized boolean tryAddBytes(long byteCount) {
        if (!isReleased) {
            chargedBytes += byteCount;
            if (budget.addBytes(byteCount) > budget.getResponseLimitBytes()) {
                releaseBytes();
            }
        }
        return !isReleased;
    }

    /**
     * Starts {@code call} with a predicate that admits its partial answers. Those beyond a total of {@code uncountedBytes} are
     * charged until the call ends. An append's answer includes the {@code includedKeyCount} reads that it starts.
     */
    <T> CompletableFuture<T> chargePartialAnswers(
            int uncountedBytes, int includedKeyCount, Function<Predicate<Object>, CompletableFuture<T>> call) {
        // The call can outlive its request, so these bytes are not part of the request's share.
        AtomicLong heldBytes = new AtomicLong();
        AtomicLong exemptBytes = new AtomicLong();
        return call.apply(answer -> {
                    long byteCount = estimateBytes(answer)
                            + (answer instanceof AppendResult ? (long) includedKeyCount * INCLUDED_READ_BYTES : 0);
                    if (exemptBytes.addAndGet(byteCount) <= uncountedBytes) {
                        return true;
                    }
                    exemptBytes.addAndGet(-byteCount);
                    if (budget.addBytes(byteCount) > budget.getResponseLimitBytes()) {
                        budget.addBytes(-byteCount);
                        return false;
                    }
                    heldBytes.addAndGet(byteCount);
                    return true;
                })
                .whenComplete((_, _) -> budget.addBytes(-heldBytes.get()));
    }

    synchronized void releaseBytes() {
        isReleased = true;
        budget.addBytes(-chargedBytes);
        chargedBytes = 0;
    }

    Problem describeRefusal(ErrorCode code) {
        return budget.describeExhaustion(code);
    }

    private static long sumBytes(Collection<?> values) {
        long byteCount = 0;
        for (Object value : values) {
            byteCount += estimateBytes(value);
        }
        return byteCount;
    }

    /** Adds up the values of a key without decoding them into objects that would stay in memory. */
    private static final class ValueSizes implements Aggregates.Visitor {
        private long byteCount;

        static long sumBytes(Aggregates aggregates) {
            ValueSizes sizes = new ValueSizes();
            aggregates.forEachValue(sizes);
            return sizes.byteCount;
        }

        @Override
        public void visitLong(String name, long value) {
            byteCount += VALUE_BYTES;
        }

        @Override
        public void visitDouble(String name, double value) {
            byteCount += VALUE_BYTES;
        }

        @Override
        public void visitObject(String name, @Nullable Object value) {
            byteCount += estimateBytes(value);
        }
    }
}
