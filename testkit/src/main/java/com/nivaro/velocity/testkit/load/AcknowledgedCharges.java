package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.Answer;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledged transactions of one sender: a bit for each, as targets of refunds, and a sample of those of about the
 * last millisecond, as sources of tokens. A sender's n-th transaction has the index {@code n * senderCount + senderIndex}.
 * Thread-safe.
 */
final class AcknowledgedCharges {
    private final int senderCount;
    /** The earlier transactions were preloaded, and have no bit. */
    private final long firstSequence;
    /** False if a guard can have declined them. */
    private final boolean arePreloadedRefundable;

    private final AtomicLongArray bits;
    /** Other CPUs read the sample, so it takes only about as many charges as there are token reads. */
    private final int samplingShift;

    private final AtomicReferenceArray<@Nullable Charge> latestCharges;

    /** Is one object, so that a reader on another CPU has one cache miss. */
    record Charge(int card, int merchant, UUID clusterId, int partition, long epoch, long offset) implements Answer {
        @Override
        public Position position() {
            return new Position(partition, epoch, offset);
        }
    }

    AcknowledgedCharges(Workload workload, int senderCount, long firstSequence) {
        this.senderCount = senderCount;
        this.firstSequence = firstSequence;
        arePreloadedRefundable = workload.guardDecision().isEmpty();
        double senderRate = workload.rate() / senderCount;
        double surgeExtraSeconds =
                (workload.surgeFactor() - 1) * (double) workload.surgeDuration().toSeconds();
        double expectedCount = senderRate * ((double) workload.getEndNanos() / 1e9 + surgeExtraSeconds);
        bits = new AtomicLongArray((int) (expectedCount * 1.1 / Long.SIZE) + 16);
        int countPerMillisecond = Integer.highestOneBit((int) (senderRate / 1000) + 1);
        double tokenReadRatio = (workload.cardReadRatio() + workload.merchantReadRatio()) * workload.tokenReadShare();
        samplingShift = Integer.numberOfTrailingZeros(
                Integer.highestOneBit((int) Math.clamp(1 / tokenReadRatio, 1, countPerMillisecond)));
        latestCharges = new AtomicReferenceArray<>(countPerMillisecond >> samplingShift);
    }

    void addCharge(Transaction transaction, Answer answer) {
        long sequence = transaction.index() / senderCount - firstSequence;
        if (sequence / Long.SIZE < bits.length()) {
            bits.getAndAccumulate((int) (sequence / Long.SIZE), 1L << sequence, (word, bit) -> word | bit);
        }
        if (Long.numberOfTrailingZeros(sequence) >= samplingShift) {
            Position position = answer.position();
            latestCharges.setRelease(
                    (int) (sequence >> samplingShift) & (latestCharges.length() - 1),
                    new Charge(
                            transaction.card(),
                            transaction.merchant(),
                            answer.clusterId(),
                            position.partition(),
                            position.epoch(),
                            position.offset()));
        }
    }

    boolean isAcknowledged(long sequence) {
        long bitIndex = sequence - firstSequence;
        return bitIndex < 0
                ? arePreloadedRefundable
                : bitIndex / Long.SIZE < bits.length()
                        && (bits.get((int) (bitIndex / Long.SIZE)) & 1L << bitIndex) != 0;
    }

    long getFirstSequence() {
        return firstSequence;
    }

    @Nullable
    Charge pickLatestCharge(SplittableRandom random) {
        return latestCharges.get(random.nextInt(latestCharges.length()));
    }
}
