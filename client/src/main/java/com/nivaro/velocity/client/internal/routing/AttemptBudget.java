package com.nivaro.velocity.client.internal.routing;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket that limits extra attempts to a tenth of the requests, so that they cannot amplify overload. Tokens above
 * the minimum burst expire after about a second, so that many light clients together save no more than one busy client.
 * See {@code journal/design/many-clients.md}.
 */
final class AttemptBudget {
    private static final int REQUESTS_PER_ATTEMPT = 10;
    private static final long DECAY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double DECAY_FACTOR = 0.9;

    private final int lastingBalance;
    private final int maxBalance;
    private int balance;
    private long decayNanos;

    AttemptBudget(int minBurstCount, int maxBurstCount, long nowNanos) {
        lastingBalance = minBurstCount * REQUESTS_PER_ATTEMPT;
        maxBalance = maxBurstCount * REQUESTS_PER_ATTEMPT;
        balance = lastingBalance;
        decayNanos = nowNanos;
    }

    void recordRequest(long nowNanos) {
        if (nowNanos - decayNanos >= DECAY_INTERVAL_NANOS) {
            double factor = Math.pow(DECAY_FACTOR, (double) (nowNanos - decayNanos) / DECAY_INTERVAL_NANOS);
            balance = Math.min(balance, lastingBalance + (int) ((balance - lastingBalance) * factor));
            decayNanos = nowNanos;
        }
        balance = Math.min(balance + 1, maxBalance);
    }

    boolean tryAcquireAttempt() {
        if (balance < REQUESTS_PER_ATTEMPT) {
            return false;
        }
        balance -= REQUESTS_PER_ATTEMPT;
        return true;
    }
}
