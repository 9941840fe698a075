package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.simulator.history.PaymentRequest.Charge;
import com.nivaro.velocity.simulator.history.PaymentRequest.Refund;
import java.util.List;

/** A read of the stream {@code payments}. */
public sealed interface PaymentQuery {
    String getRoutingKey();

    /** The keys with aggregates. */
    enum KeyName {
        CARD(0),
        MERCHANT(1),
        MERCHANT_CARD(2);

        private final int index;

        KeyName(int index) {
            this.index = index;
        }

        int getIndex() {
            return index;
        }

        List<String> listValues(Charge charge) {
            return switch (this) {
                case CARD -> List.of(charge.card());
                case MERCHANT -> List.of(charge.merchant());
                case MERCHANT_CARD -> List.of(charge.merchant(), charge.card());
            };
        }
    }

    /** Reads a stored charge. */
    record EventQuery(Charge charge) implements PaymentQuery {
        @Override
        public String getRoutingKey() {
            return charge.card();
        }
    }

    /** Reads an outcome by its idempotency key. */
    record OutcomeQuery(Refund refund) implements PaymentQuery {
        @Override
        public String getRoutingKey() {
            return refund.card();
        }
    }

    /** Reads whether an idempotency key is bound. */
    record BindingQuery(Refund refund) implements PaymentQuery {
        @Override
        public String getRoutingKey() {
            return WireFormat.formatIdentity(refund.id());
        }
    }

    /** Reads the state of a card. */
    record StateQuery(String card) implements PaymentQuery {
        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** Reads the aggregates of a key, given the values of its fields. */
    record AggregateQuery(KeyName keyName, List<String> values) implements PaymentQuery {
        public AggregateQuery(KeyName keyName, Charge charge) {
            this(keyName, keyName.listValues(charge));
        }

        @Override
        public String getRoutingKey() {
            return values.getFirst();
        }
    }

    /** Reads a page of a card's events. The earlier pages have listed those from {@code endOffset} on. */
    record ListingQuery(String card, int limit, String cursor, long endOffset) implements PaymentQuery {
        public ListingQuery(String card, int limit) {
            this(card, limit, "", Long.MAX_VALUE);
        }

        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** Reads a page of the feed of the partition of {@code key}. The earlier pages have the outcomes up to {@code lastOffset}. */
    record FeedQuery(String key, long skipCount, long lastOffset) implements PaymentQuery {
        @Override
        public String getRoutingKey() {
            return key;
        }
    }
}
