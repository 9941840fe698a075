package com.nivaro.velocity.simulator.history;

/** A write to the stream {@code payments}, whose cards are erased. An id is sent with one payload only, and a note makes its records larger. */
public sealed interface PaymentRequest {
    String card();

    /** An append. If it {@code isGuarded}, it has an outcome and updates the card's state. */
    record Charge(int id, String card, String merchant, long amount, String note, boolean isGuarded)
            implements PaymentRequest {}

    /** The second step of a refund. {@code id} is its idempotency key. */
    record Refund(int id, Charge charge, long amount, String note) implements PaymentRequest {
        @Override
        public String card() {
            return charge.card();
        }
    }

    /** The first step of a refund. */
    record Binding(Refund refund) implements PaymentRequest {
        @Override
        public String card() {
            return refund.card();
        }
    }

    /** Erases a card, which no answer may report before {@code startNanos}. */
    record Erasure(String card, long startNanos) implements PaymentRequest {}
}
