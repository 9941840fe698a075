package com.nivaro.velocity.simulator.history;

/** A write to the stream {@code accounts}, whose cards are local keys. {@code id} is an event id or an idempotency key. */
public sealed interface AccountRequest {
    int id();

    String account();

    /** A guarded append, with the limits as parameters. {@code time} may be {@link Operation.Append#NO_TIME}. */
    record Charge(
            int id,
            String account,
            String card,
            String merchant,
            long amount,
            long time,
            long cardLimit,
            long accountLimit)
            implements AccountRequest {}

    /** A decision with {@code if_missing: reject_event}, which also updates the state of the charge's card. */
    record Reversal(int id, String account, int chargeId, long amount) implements AccountRequest {}

    /** A decision on a local key. */
    record CardBlock(int id, String account, String card, boolean isBlocked) implements AccountRequest {}
}
