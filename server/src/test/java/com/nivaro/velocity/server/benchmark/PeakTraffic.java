package com.nivaro.velocity.server.benchmark;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Encodes the requests of {@code workloads/peak.yaml}, without bursts and retries. The first events put nearly every key
 * into its window. The others are backdated to expire within seconds, so a short run has the costs of a full window.
 */
final class PeakTraffic {
    private static final int CARD_COUNT = 1_100_000;
    private static final int LASTING_EVENT_COUNT = 1_000_000;
    private static final long BACKDATING_MILLIS = 297_700;
    private static final int MERCHANT_COUNT = 500_000;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final IntFunction<ByteWriter> findRequests;
    private final int partitionCount;
    private final ByteWriter key = new ByteWriter();
    private final ByteWriter idempotencyKey = new ByteWriter();
    private long eventCount;
    private long requestCount;
    private int prefixOffset;

    /** {@code findRequests} returns the input of some replica of a partition. */
    PeakTraffic(IntFunction<ByteWriter> findRequests, int partitionCount) {
        this.findRequests = findRequests;
        this.partitionCount = partitionCount;
    }

    /** Writes one authorization, and its share of the reads and refunds. */
    void writeRequests(long wallMillis) {
        long event = ++eventCount;
        long ageMillis = random.nextInt(random.nextInt(200) == 0 ? 2000 : 300);
        long time = wallMillis - ageMillis - (event < LASTING_EVENT_COUNT ? 0 : BACKDATING_MILLIS);
        ByteWriter append = beginRequest(FrameType.APPEND, loadCard(event));
        writeUuid(event, AppendBody.beginBody(append, 0, time, false, false));
        AppendBody.writeTime(writeKey(append), time);
        loadMerchant();
        writeKey(append.writeVarLong(3))
                .writeVarLong(4)
                .writeSignedVarLong((long) (2500 * Math.exp(1.2 * random.nextGaussian())))
                .endLengthPrefix(prefixOffset);
        int percentile = random.nextInt(100);
        if (percentile < 25) {
            writeRead(percentile < 5);
        } else if (percentile == 99) {
            writeRefund(random.nextBoolean() ? random.nextLong(event) : Math.max(0, event - random.nextInt(1 << 20)));
        }
    }

    private void writeRead(boolean isMerchant) {
        ByteWriter read = beginRequest(
                FrameType.READ_AGGREGATES, isMerchant ? loadMerchant() : loadCard(random.nextLong(1L << 40)));
        ReadBounds.write(read, random.nextInt(3) == 0 ? 0 : 500, 0, new long[] {0});
        writeKey(read.writeVarLong(0).writeVarLong(isMerchant ? 1 : 0).writeByte(0))
                .endLengthPrefix(prefixOffset);
    }

    /** A client would send the second step after the answer to the first, which changes neither's cost. */
    private void writeRefund(long event) {
        idempotencyKey.clear();
        writeUuid(-eventCount, idempotencyKey);
        int cardPartition = loadCard(event);
        for (FrameType type : List.of(FrameType.BIND, FrameType.DECIDE)) {
            ByteWriter body = beginRequest(type, type == FrameType.BIND ? findPartition(idempotencyKey) : cardPartition)
                    .writeVarLong(0)
                    .writeVarLong(0)
                    .writeBytes(idempotencyKey.getArray(), 0, idempotencyKey.getSize());
            writeUuid(event, writeKey(body).writeBoolean(true));
            body.writeVarLong(0).writeSignedVarLong(1).endLengthPrefix(prefixOffset);
        }
    }

    private ByteWriter beginRequest(FrameType type, int partition) {
        ByteWriter requests = findRequests.apply(partition);
        prefixOffset = type.beginFrame(requests);
        return requests.writeVarLong(requestCount++).writeVarLong(partition).writeVarLong(2000);
    }

    /** Loads the card of an event, and returns its partition. */
    private int loadCard(long event) {
        key.clear();
        long rank = event < LASTING_EVENT_COUNT
                ? event
                : drawRank(CARD_COUNT, new SplittableRandom((event * GOLDEN_RATIO) >>> 1));
        writeUuid((1L << 50) + rank * 7919 % CARD_COUNT, key);
        return findPartition(key);
    }

    private int loadMerchant() {
        key.clear();
        long rank = random.nextInt(20) == 0
                ? 0
                : eventCount < LASTING_EVENT_COUNT ? eventCount % MERCHANT_COUNT : drawRank(MERCHANT_COUNT, random);
        PackedText.write(key, Long.toString(100_000_000_000_000L + rank * 7919));
        return findPartition(key);
    }

    private ByteWriter writeKey(ByteWriter request) {
        return request.writeBytes(key.getArray(), 0, key.getSize());
    }

    private int findPartition(ByteWriter text) {
        return ClusterLayout.findPartition(text.getArray(), 0, text.getSize(), partitionCount);
    }

    private static void writeUuid(long seed, ByteWriter writer) {
        SplittableRandom bits = new SplittableRandom(seed);
        PackedText.writeUuid(writer, new UUID((bits.nextLong() & ~0xF000L) | 0x4000, bits.nextLong()));
    }

    /** Approximates a Zipf distribution with exponent 0.7. */
    private static long drawRank(int count, SplittableRandom source) {
        return (long) (count * Math.pow(source.nextDouble(), 1 / 0.3));
    }
}
