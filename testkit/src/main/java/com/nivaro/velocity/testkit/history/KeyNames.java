package com.nivaro.velocity.testkit.history;

/** Translates the numbers in a history to the strings that the cluster saw, for violation messages. */
public interface KeyNames {
    String getCardNumber(int card);

    String getMerchantId(int merchant);

    String getEventId(long eventIndex);

    String getIdempotencyKey(int refundRow);
}
