package com.nivaro.velocity.peers.kafka;

import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;

/** Turns a charge into its answer; {@link Topics} has both layouts. */
@SuppressWarnings("NullAway.Init") // Kafka Streams calls init before process.
final class AuthorizeProcessor extends ContextualProcessor<Long, byte[], Long, byte[]> {
    static final String CARD_STORE = "cards";
    static final String ID_STORE = "ids";

    private static final byte[] EMPTY_VALUE = {};

    private KeyValueStore<byte[], byte[]> cards;
    private KeyValueStore<byte[], byte[]> ids;

    @Override
    public void init(ProcessorContext<Long, byte[]> context) {
        super.init(context);
        cards = context.getStateStore(CARD_STORE);
        ids = context.getStateStore(ID_STORE);
    }

    @Override
    public void process(Record<Long, byte[]> record) {
        ByteBuffer charge = ByteBuffer.wrap(record.value());
        long requestNumber = charge.getLong();
        byte zoneIndex = charge.get();
        byte[] id = new byte[2 * Long.BYTES];
        int amount = charge.get(id).getInt();
        byte[] card = ByteBuffer.allocate(Long.BYTES).putLong(record.key()).array();
        byte[] buckets = Objects.requireNonNullElse(cards.get(card), EMPTY_VALUE);
        if (ids.putIfAbsent(id, EMPTY_VALUE) == null) {
            buckets = CardBuckets.addCharge(buckets, record.timestamp(), amount);
            cards.put(card, buckets);
        }
        Totals totals = CardBuckets.sumBuckets(buckets);
        ByteBuffer answer = ByteBuffer.allocate(Topics.ANSWER_BYTES)
                .putLong(totals.count())
                .putLong(totals.spend())
                .put(zoneIndex)
                .putInt(context().taskId().partition());
        context().forward(new Record<>(requestNumber, answer.array(), record.timestamp()));
    }
}
