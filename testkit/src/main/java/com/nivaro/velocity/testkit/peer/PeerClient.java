package com.nivaro.velocity.testkit.peer;

import java.util.UUID;
import java.util.concurrent.CompletionStage;

/** One zone's client of another system that does the authorization job. Thread-safe. */
public interface PeerClient {
    /** One transaction, with its keys in binary form. */
    record Charge(UUID id, long card, long merchant, int amount, long timeMillis) {}

    /** A card's count and spend over the window. */
    record Totals(long count, long spend) {}

    /** Counts {@code charge} unless its id has been counted, and returns the totals that include it. */
    CompletionStage<Totals> authorizeCharge(Charge charge);
}
