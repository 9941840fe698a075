package com.nivaro.velocity.examples;

import java.io.IOException;
import java.util.UUID;

/** An external system that moves money, and that ignores a repeated idempotency key for 24 hours. */
public interface PaymentProvider {
    void payRefund(UUID idempotencyKey, String chargeId, long amountCents) throws IOException;
}
