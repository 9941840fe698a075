package com.nivaro.velocity.peers.kafka;

import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import java.nio.ByteBuffer;

/** A card's stored value: its non-empty 10 s buckets in ascending order, as (index, count, spend). */
final class CardBuckets {
    private static final long BUCKET_MILLIS = 10_000;
    private static final int WINDOW_BUCKET_COUNT = 30;
    private static final int COUNT_OFFSET = 4;
    private static final int SPEND_OFFSET = 8;
    private static final int BUCKET_BYTES = 16;

    private CardBuckets() {}

    /** Returns a copy without the expired buckets and with the charge. A late charge goes into the newest bucket. */
    static byte[] addCharge(byte[] value, long timeMillis, int amount) {
        int index = (int) (timeMillis / BUCKET_MILLIS);
        ByteBuffer previous = ByteBuffer.wrap(value);
        int firstOffset = 0;
        while (firstOffset < value.length && previous.getInt(firstOffset) <= index - WINDOW_BUCKET_COUNT) {
            firstOffset += BUCKET_BYTES;
        }
        int keptBytes = value.length - firstOffset;
        boolean needsBucket = keptBytes == 0 || previous.getInt(value.length - BUCKET_BYTES) < index;
        ByteBuffer updated = ByteBuffer.allocate(keptBytes + (needsBucket ? BUCKET_BYTES : 0))
                .put(value, firstOffset, keptBytes);
        if (needsBucket) {
            updated.putInt(index);
        }
        int lastOffset = updated.capacity() - BUCKET_BYTES;
        updated.putInt(lastOffset + COUNT_OFFSET, updated.getInt(lastOffset + COUNT_OFFSET) + 1);
        updated.putLong(lastOffset + SPEND_OFFSET, updated.getLong(lastOffset + SPEND_OFFSET) + amount);
        return updated.array();
    }

    static Totals sumBuckets(byte[] value) {
        ByteBuffer buckets = ByteBuffer.wrap(value);
        long count = 0;
        long spend = 0;
        for (int offset = 0; offset < value.length; offset += BUCKET_BYTES) {
            count += buckets.getInt(offset + COUNT_OFFSET);
            spend += buckets.getLong(offset + SPEND_OFFSET);
        }
        return new Totals(count, spend);
    }
}
