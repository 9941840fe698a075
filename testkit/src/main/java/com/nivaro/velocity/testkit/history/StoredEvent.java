package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.protocol.Position;

/** An event as the cluster returned it, with the {@code position} of its append. */
public record StoredEvent(Position position, long timeMillis, long amount, String merchantId, long refunded) {}
