package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledged transactions of one sender: a bit for each, as targets of refunds, and the answers of about the last
 * millisecond, as sources of tokens. A sender's n-th transaction has the index {@code n * senderCount + senderIndex}.
 * Thread-safe.
 */
final class AcknowledgedCharges {
    private final int senderCount;
    private final AtomicLongArray bits;
    private final AtomicReferenceArray<@Nullable Charge> latestCharges;

    record Charge(Transaction transaction, AppendResult result) {}

    AcknowledgedCharges(Workload workload, int senderCount) {
        this.senderCount = senderCount;
        double senderRate = workload.rate() / senderCount;
        double surgeExtraSeconds =
                (workload.surgeFactor() - 1) * (double) workload.surgeDuration().toSeconds();
        double expectedCount = senderRate * ((double) workload.getEndNanos() / 1e9 + surgeExtraSeconds);
        bits = new AtomicLongArray((int) (expectedCount * 1.1 / Long.SIZE) + 16);
        latestCharges = new AtomicReferenceArray<>(Integer.highestOneBit((int) (senderRate / 1000) + 1));
    }

    void addCharge(Transaction transaction, AppendResult result) {
        long sequence = transaction.index() / senderCount;
        if (sequence / Long.SIZE < bits.length()) {
            bits.getAndAccumulate((int) (sequence / Long.SIZE), 1L << sequence, (word, bit) -> word | bit);
        }
        latestCharges.setRelease((int) sequence & (latestCharges.length() - 1), new Charge(transaction, result));
    }

    boolean isAcknowledged(long sequence) {
        return sequence / Long.SIZE < bits.length() && (bits.get((int) (sequence / Long.SIZE)) & 1L << sequence) != 0;
    }

    @Nullable
    Charge pickLatestCharge(SplittableRandom random) {
        return latestCharges.get(random.nextInt(latestCharges.length()));
    }
}
