package com.nivaro.velocity.testkit.load;

import java.util.EnumSet;
import java.util.Set;

/** The distributions that are recorded for each client zone. */
enum Series {
    ORDINARY_AUTHORIZATION,
    BURST_AUTHORIZATION,
    CARD_TOKEN,
    CARD_DEFAULT,
    CARD_BOUNDED_STALE,
    MERCHANT_TOKEN,
    MERCHANT_DEFAULT,
    MERCHANT_BOUNDED_STALE,
    REFUND,
    CARD_STALENESS,
    MERCHANT_STALENESS,
    SEND_DELAY;

    static Set<Series> getAuthorizations() {
        return EnumSet.of(ORDINARY_AUTHORIZATION, BURST_AUTHORIZATION);
    }

    static Set<Series> getReads() {
        return EnumSet.range(CARD_TOKEN, MERCHANT_BOUNDED_STALE);
    }

    static Set<Series> getRequests() {
        return EnumSet.range(ORDINARY_AUTHORIZATION, REFUND);
    }

    boolean isAuthorization() {
        return this == ORDINARY_AUTHORIZATION || this == BURST_AUTHORIZATION;
    }
}
