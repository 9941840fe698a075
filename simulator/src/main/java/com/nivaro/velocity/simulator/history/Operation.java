package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.Position;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request. Event ids and idempotency keys are numbers, which {@link WireFormat} turns into strings. */
public sealed interface Operation {
    /** Returns the key whose partition serves the request. */
    String getRoutingKey();

    /** Returns the fields of that key, of which only a composite secondary key has several. */
    default List<String> listRoutingValues() {
        return this instanceof PaymentRead(PaymentQuery.AggregateQuery query, Bounds _)
                ? query.values()
                : List.of(getRoutingKey());
    }

    /** Returns the charge that this operation appends, or null. */
    default @Nullable Append findAppend() {
        return switch (this) {
            case Append append -> append;
            case ExcludingAppend(Append append) -> append;
            case FeatureAppend request -> request.append();
            default -> null;
        };
    }

    /** An operation that only the owner serves. */
    sealed interface Write extends Operation {}

    /** An operation that any replica serves. */
    sealed interface Read extends Operation {
        Bounds bounds();
    }

    /** How current a read must be. */
    record Bounds(long maxStalenessMillis, List<Position> minPositions, boolean allowsPartial) {
        public static final Bounds LINEARIZABLE = new Bounds(0, List.of());

        public Bounds(long maxStalenessMillis, List<Position> minPositions) {
            this(maxStalenessMillis, minPositions, false);
        }
    }

    /** Appends a charge. An id is used with one card only. */
    record Append(int id, String card, String merchant, long amount, long time) implements Write {
        /** Lets the owner assign the time. */
        public static final long NO_TIME = -1;

        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** Appends a charge with {@code exclude_current}, which is not part of its payload. */
    record ExcludingAppend(Append append) implements Write {
        @Override
        public String getRoutingKey() {
            return append.card();
        }
    }

    /** Appends a charge with the feature set of all keys, which is not part of its payload. */
    record FeatureAppend(Append append, int featuresTimeoutMillis) implements Write {
        @Override
        public String getRoutingKey() {
            return append.card();
        }
    }

    /** Appends to the stream with a retention, where an id can be used again once its event has expired. */
    record ExpiringAppend(int id, String card, long time) implements Write {
        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** Erases a card of the stream {@code transactions}. The history checker models only a {@link PaymentRequest.Erasure}. */
    record Erase(String card) implements Write {
        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** The second step of a refund, or if {@code isDropped} of a decision that every schema change drops. */
    record Refund(int idempotencyKey, String card, int eventId, long amount, boolean isDropped) implements Write {
        public Refund(int idempotencyKey, String card, int eventId, long amount) {
            this(idempotencyKey, card, eventId, amount, false);
        }

        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** The first step of a refund. */
    record Bind(Refund refund) implements Write {
        @Override
        public String getRoutingKey() {
            return WireFormat.formatIdentity(refund.idempotencyKey());
        }
    }

    /** Reads the aggregates of a card or a merchant. */
    record ReadAggregates(boolean isMerchant, String key, Bounds bounds) implements Read {
        @Override
        public String getRoutingKey() {
            return key;
        }
    }

    /** Writes to the stream {@code accounts}. */
    record AccountWrite(AccountRequest request) implements Write {
        @Override
        public String getRoutingKey() {
            return request.account();
        }
    }

    /** Reads the aggregates of a key of the stream {@code accounts}, given the values of its fields. */
    record AccountRead(int keyIndex, List<String> values, Bounds bounds) implements Read {
        public static final int ACCOUNT = 0;
        public static final int CARD = 1;
        public static final int CARD_MERCHANT = 2;
        public static final int MERCHANT = 3;

        @Override
        public String getRoutingKey() {
            return values.getFirst();
        }
    }

    /** Writes to the stream {@code payments}. */
    record PaymentWrite(PaymentRequest request) implements Write {
        @Override
        public String getRoutingKey() {
            return request instanceof PaymentRequest.Binding binding
                    ? WireFormat.formatIdentity(binding.refund().id())
                    : request.card();
        }
    }

    /** Reads the stream {@code payments}. */
    record PaymentRead(PaymentQuery query, Bounds bounds) implements Read {
        @Override
        public String getRoutingKey() {
            return query.getRoutingKey();
        }
    }

    /** Reads a stored charge. */
    record ReadEvent(int id, String card, Bounds bounds) implements Read {
        @Override
        public String getRoutingKey() {
            return card;
        }
    }

    /** Reads the outcome feed of the partition of {@code key}, after its first {@code skipCount} outcomes. */
    record ReadFeed(String key, long skipCount) implements Operation {
        @Override
        public String getRoutingKey() {
            return key;
        }
    }

    /** What a node sends to the partition of {@code key} before it searches for kept outcomes. */
    record FenceDecisions(String key) implements Operation {
        @Override
        public String getRoutingKey() {
            return key;
        }
    }

    /** The operator command for the partition of {@code key}. */
    record ConfirmDisks(String key) implements Operation {
        @Override
        public String getRoutingKey() {
            return key;
        }
    }

    /** The operator command for the partition of {@code key}. */
    record AcceptDataLoss(String key, Set<Integer> givenUpNodeIds) implements Operation {
        public AcceptDataLoss(String key) {
            this(key, Set.of());
        }

        @Override
        public String getRoutingKey() {
            return key;
        }
    }
}
