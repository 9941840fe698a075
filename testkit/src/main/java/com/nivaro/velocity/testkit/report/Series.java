package com.nivaro.velocity.testkit.report;

import java.util.EnumSet;
import java.util.Set;

/** The distributions that are recorded for each client zone. */
public enum Series {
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

    public static Set<Series> getAuthorizations() {
        return EnumSet.of(ORDINARY_AUTHORIZATION, BURST_AUTHORIZATION);
    }

    public static Set<Series> getReads() {
        return EnumSet.range(CARD_TOKEN, MERCHANT_BOUNDED_STALE);
    }

    public static Set<Series> getRequests() {
        return EnumSet.range(ORDINARY_AUTHORIZATION, REFUND);
    }

    public boolean isAuthorization() {
        return this == ORDINARY_AUTHORIZATION || this == BURST_AUTHORIZATION;
    }
}
