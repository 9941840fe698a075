package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Measures the engine's CPU time per authorization and node: three nodes of three shards on one thread, in virtual time,
 * without sockets and disks. Each shard runs once per 0.5 ms, and zones are 1 ms apart. The traffic has the skew and the
 * reads of {@code workloads/peak.yaml}, without refunds. The command is in {@code journal/design/delta-streams.md}.
 *
 * <p>Arguments: the partition count, the authorizations per second, and the virtual seconds, of which the first third
 * is not measured.
 */
final class ClusterBenchmark {
    private static final int SHARD_COUNT = 3;
    private static final long TICK_NANOS = 500_000;
    private static final int TICKS_PER_SECOND = 2000;
    private static final int LINK_TICKS = 2;
    private static final int ELECTION_TICKS = 5 * TICKS_PER_SECOND;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string, amount: int}
                primary_key: card
                aggregates:
                  card: {count_5m: {function: count, window: 5m}, spend_5m: {function: sum, field: amount, window: 5m}}
                  merchant: {count_5m: {function: count, window: 5m}, spend_5m: {function: sum, field: amount, window: 5m}}
            """, "benchmark");

    /** The low bits of a request id. The others hold the tick of a merchant read, or the partition of a card read. */
    private static final int KIND_BITS = 2;

    private static final int CARD_READ = 1;
    private static final int DEFAULT_MERCHANT_READ = 2;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final ClusterLayout layout;
    private final List<BenchmarkShard> shards = new ArrayList<>();

    /** By tick, modulo the delay of a link, and by shard. */
    private final List<List<byte[]>> peerInputs = new ArrayList<>();

    private final long[] recentOffsets;
    private final ByteWriter key = new ByteWriter();
    private final Histogram readTicks = new Histogram();
    private int tick;
    private int prefixOffset;
    private long cpuNanos;
    private long heapBytes;
    private long refusalCount;

    private static final class Histogram {
        final long[] counts = new long[TICKS_PER_SECOND];

        double findMillis(double quantile) {
            long remainingCount = (long) (Arrays.stream(counts).sum() * quantile);
            int ticks = 0;
            while (ticks < counts.length - 1 && remainingCount >= counts[ticks]) {
                remainingCount -= counts[ticks++];
            }
            return ticks * TICK_NANOS / 1e6;
        }
    }

    private ClusterBenchmark(int partitionCount) {
        layout = FakeShardHost.createLayout(partitionCount);
        recentOffsets = new long[partitionCount];
        for (int index = 0; index < 3 * SHARD_COUNT; index++) {
            shards.add(new BenchmarkShard(layout, SCHEMA, 1 + index / SHARD_COUNT, index % SHARD_COUNT, SHARD_COUNT));
        }
        IntStream.range(0, (LINK_TICKS + 1) * shards.size()).forEach(_ -> peerInputs.add(new ArrayList<>()));
    }

    public static void main(String[] arguments) {
        new ClusterBenchmark(Integer.parseInt(arguments[0]))
                .runBenchmark(Integer.parseInt(arguments[1]) / TICKS_PER_SECOND, Integer.parseInt(arguments[2]));
    }

    private void runBenchmark(int appendsPerTick, int seconds) {
        int warmUpTicks = seconds * TICKS_PER_SECOND / 3;
        runTicks(ELECTION_TICKS, 0);
        runTicks(warmUpTicks, appendsPerTick);
        cpuNanos = 0;
        heapBytes = 0;
        Arrays.fill(readTicks.counts, 0);
        shards.forEach(shard -> shard.logBytes = 0);
        System.out.println("measuring");
        runTicks(2 * warmUpTicks, appendsPerTick);
        double count = 3.0 * 2 * warmUpTicks * appendsPerTick;
        System.out.printf(
                "per authorization and node: %.0f ns, heap %.0f B, log %.1f B; default merchant read: p50 %s, p99 %s, p99.9 %s ms; %s refusals%n",
                cpuNanos / count,
                heapBytes / count,
                shards.stream().mapToLong(shard -> shard.logBytes).sum() / count,
                readTicks.findMillis(0.5),
                readTicks.findMillis(0.99),
                readTicks.findMillis(0.999),
                refusalCount);
    }

    private void runTicks(int tickCount, int appendsPerTick) {
        for (int end = tick + tickCount; tick < end; tick++) {
            NativeMemory.refillReserve(64L << 20);
            for (int index = 0; index < appendsPerTick; index++) {
                writeRequests();
            }
            heapBytes -= threads.getCurrentThreadAllocatedBytes();
            cpuNanos -= threads.getCurrentThreadCpuTime();
            shards.forEach(this::runShard);
            cpuNanos += threads.getCurrentThreadCpuTime();
            heapBytes += threads.getCurrentThreadAllocatedBytes();
            shards.forEach(this::readResponses);
        }
    }

    private void runShard(BenchmarkShard shard) {
        shard.nowNanos = tick * TICK_NANOS;
        List<byte[]> input = getPeerInput(0, shard.nodeId, shard.shardIndex);
        shard.runIteration(input);
        input.clear();
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            moveFrames(shard.peerBuffers[nodeId], getPeerInput(LINK_TICKS, nodeId, shard.shardIndex));
        }
        for (int index = 0; index < SHARD_COUNT; index++) {
            moveFrames(shard.shardBuffers[index], getPeerInput(1, shard.nodeId, index));
        }
    }

    private static void moveFrames(ByteWriter buffer, List<byte[]> input) {
        if (!buffer.isEmpty()) {
            input.add(buffer.toByteArray());
            buffer.clear();
        }
    }

    private List<byte[]> getPeerInput(int delayTicks, int nodeId, int shardIndex) {
        int slot = (tick + delayTicks) % (LINK_TICKS + 1);
        return peerInputs.get(slot * shards.size() + (nodeId - 1) * SHARD_COUNT + shardIndex);
    }

    private void readResponses(BenchmarkShard shard) {
        ByteReader reader = new ByteReader(shard.responses.getArray(), 0, shard.responses.getSize());
        ByteReader frame = new ByteReader();
        while (reader.hasRemaining()) {
            FrameType.read(reader.readFrame(frame));
            long requestId = frame.readVarLong();
            int kind = (int) requestId & ((1 << KIND_BITS) - 1);
            if (frame.readByte() != 0) {
                refusalCount++;
            } else if (kind == DEFAULT_MERCHANT_READ) {
                readTicks.counts[(int) Math.min(tick - (requestId >> KIND_BITS), TICKS_PER_SECOND - 1)]++;
            } else if (kind == CARD_READ) {
                frame.readVarLong();
                recentOffsets[(int) (requestId >> KIND_BITS)] = frame.readVarLong();
            }
        }
        shard.responses.clear();
    }

    private void writeRequests() {
        int partition = drawCard();
        ByteWriter append =
                beginRequest(FrameType.APPEND, 0, partition).writeVarLong(0).writeByte(0);
        PackedText.write(append, new UUID(random.nextLong(), random.nextLong()).toString());
        append.writeBytes(key.getArray(), 0, key.getSize());
        drawMerchant();
        append.writeVarLong(3).writeBytes(key.getArray(), 0, key.getSize());
        append.writeVarLong(4).writeSignedVarLong(random.nextInt(10_000)).endLengthPrefix(prefixOffset);
        if (random.nextDouble() < 0.25) {
            writeRead(random.nextDouble() < 0.2, random.nextInt(3));
        }
    }

    /** {@code mode} is 0 for a default read, 1 for a bounded-stale one, and 2 for one that also has a token. */
    private void writeRead(boolean isMerchant, int mode) {
        int partition = isMerchant ? drawMerchant() : drawCard();
        long merchantId = mode == 0 ? (long) tick << KIND_BITS | DEFAULT_MERCHANT_READ : 0;
        long requestId = isMerchant ? merchantId : (long) partition << KIND_BITS | CARD_READ;
        int source = isMerchant ? random.nextInt(recentOffsets.length) : partition;
        ByteWriter read = beginRequest(FrameType.READ_AGGREGATES, requestId, partition);
        ReadBounds.write(read, mode == 0 ? 0 : 500, source, new long[] {mode == 2 ? recentOffsets[source] : 0});
        read.writeVarLong(0).writeVarLong(isMerchant ? 1 : 0).writeByte(0);
        read.writeBytes(key.getArray(), 0, key.getSize()).endLengthPrefix(prefixOffset);
    }

    private ByteWriter beginRequest(FrameType type, long requestId, int partition) {
        int nodeIndex = random.nextInt(3);
        int shardIndex = layout.getShardIndex(partition, nodeIndex + 1, SHARD_COUNT);
        ByteWriter requests = shards.get(nodeIndex * SHARD_COUNT + shardIndex).requests;
        prefixOffset = type.beginFrame(requests);
        return requests.writeVarLong(requestId).writeVarLong(partition).writeVarLong(2000);
    }

    private int drawCard() {
        return loadKey(Long.toString(4_000_000_000_000_000L + drawRank(40_000_000)));
    }

    private int drawMerchant() {
        return loadKey("m" + (random.nextDouble() < 0.05 ? 0 : drawRank(2_000_000)));
    }

    /** Approximates a Zipf distribution with exponent 0.7. */
    private long drawRank(int count) {
        return (long) (count * Math.pow(random.nextDouble(), 1 / 0.3));
    }

    /** Returns the key's partition. */
    private int loadKey(String text) {
        key.clear();
        PackedText.write(key, text);
        return ClusterLayout.findPartition(key.getArray(), 0, key.getSize(), layout.getPartitionCount());
    }
}
