package com.nivaro.velocity.client.internal.routing;

/** A token bucket that limits extra attempts to a tenth of the requests, so that they cannot amplify overload. */
final class AttemptBudget {
    private static final int REQUESTS_PER_ATTEMPT = 10;

    private final int maxBalance;
    private int balance;

    AttemptBudget(int burstAttemptCount) {
        maxBalance = burstAttemptCount * REQUESTS_PER_ATTEMPT;
        balance = maxBalance;
    }

    void recordRequest() {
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
