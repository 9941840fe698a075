package com.nivaro.velocity.server.benchmark;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of an authorization on three nodes, without sockets and log writers. One thread runs their shards
 * and stores in virtual time, at 250,000 authorizations/s. With one shard per node, each has the batches of one of four at 1,000,000/s.
 *
 * <p>Arguments: a schema like {@code examples/payments.yaml}, an empty directory, the size of a checkpoint in MiB, and the
 * virtual seconds of the warm-up and of the measurement.   The warm-up needs at least 7.
 * The system properties {@code shardCount} and {@code tickMicros} change the shards per node and the interval of iterations.
 */
final class PeakBenchmark {
    enum Stage {
        SHARDS,
        CHECKPOINTS,
        MERGES,
        LOOKUPS
    }

    static final int SHARD_COUNT = Integer.getInteger("shardCount", 1);

    private static final int NODE_COUNT = 3;
    private static final int PARTITION_COUNT = 3 * SHARD_COUNT;
    private static final long TICK_NANOS = 1000L * Integer.getInteger("tickMicros", 750);
    private static final int TICKS_PER_SECOND = (int) (1_000_000_000 / TICK_NANOS);
    private static final int AUTHORIZATIONS_PER_TICK = Math.ceilDiv(250_000, TICKS_PER_SECOND);
    private static final int LINK_TICKS = (int) Math.ceilDiv(1_000_000, TICK_NANOS);
    private static final int ELECTION_SECONDS = 5;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final List<BenchmarkShard> shards = new ArrayList<>();
    private final PeakTraffic traffic;
    private final Map<Stage, Long> nanosByStage = new EnumMap<>(Stage.class);

    /** By tick, modulo the delay of a link, and by shard. */
    private final List<ByteWriter> peerInputs = Stream.generate(ByteWriter::new)
            .limit((LINK_TICKS + 1L) * NODE_COUNT * SHARD_COUNT)
            .toList();

    private int tick;
    private long heapBytes;
    private long answerCount;
    private long refusalCount;

    private PeakBenchmark(Schema schema, Path directory, long checkpointBytes) throws IOException {
        ClusterLayout layout = new ClusterLayout(
                new UUID(0, 1),
                PARTITION_COUNT,
                IntStream.rangeClosed(1, NODE_COUNT)
                        .mapToObj(id -> new NodeAddress(id, "zone-" + id, "node-" + id, 7400))
                        .toList());
        for (int index = 0; index < NODE_COUNT * SHARD_COUNT; index++) {
            shards.add(new BenchmarkShard(
                    layout,
                    schema,
                    1 + index / SHARD_COUNT,
                    index % SHARD_COUNT,
                    checkpointBytes,
                    directory.resolve("shard-" + index)));
        }
        SplittableRandom random = new SplittableRandom(1);
        traffic = new PeakTraffic(
                partition -> {
                    int nodeIndex = random.nextInt(NODE_COUNT);
                    return shards.get(nodeIndex * SHARD_COUNT
                                    + layout.getShardIndex(partition, nodeIndex + 1, SHARD_COUNT))
                            .requests;
                },
                PARTITION_COUNT);
    }

    public static void main(String[] arguments) throws Exception {
        int warmUpSeconds = Integer.parseInt(arguments[3]);
        String text = Files.readString(Path.of(arguments[0]));
        PeakBenchmark benchmark = new PeakBenchmark(
                Schema.parse(text, "benchmark"), Path.of(arguments[1]), Long.parseLong(arguments[2]) << 20);
        benchmark.runTicks(ELECTION_SECONDS, 0);
        benchmark.runTicks(warmUpSeconds, AUTHORIZATIONS_PER_TICK);
        benchmark.measureSeconds(Integer.parseInt(arguments[4]));
        benchmark.shards.forEach(shard -> shard.storage.close());
    }

    private void measureSeconds(int seconds) throws Exception {
        nanosByStage.clear();
        heapBytes = 0;
        answerCount = 0;
        shards.forEach(shard -> shard.logBytes = 0);
        runTicks(seconds, AUTHORIZATIONS_PER_TICK);
        long count = (long) seconds * TICKS_PER_SECOND * AUTHORIZATIONS_PER_TICK;
        nanosByStage.replaceAll((_, nanos) -> nanos / count);
        System.out.printf(
                "ns on all nodes: %s; per node: heap %s B, log %.1f B; %.3f answers per authorization, %s refusals%n",
                nanosByStage,
                heapBytes / count / NODE_COUNT,
                shards.stream().mapToDouble(shard -> shard.logBytes).sum() / count / NODE_COUNT,
                (double) answerCount / count,
                refusalCount);
    }

    private void runTicks(int seconds, int authorizationsPerTick) throws Exception {
        for (int endTick = tick + seconds * TICKS_PER_SECOND; tick < endTick; tick++) {
            NativeMemory.refillReserve(64L << 20);
            for (int index = 0; index < authorizationsPerTick; index++) {
                traffic.writeRequests(shards.getFirst().getWallMillis());
            }
            for (BenchmarkShard shard : shards) {
                runShard(shard);
            }
        }
    }

    private void runShard(BenchmarkShard shard) throws Exception {
        shard.nowNanos = tick * TICK_NANOS;
        heapBytes -= threads.getCurrentThreadAllocatedBytes();
        long startNanos = threads.getCurrentThreadCpuTime();
        shard.runIteration(getPeerInput(0, shard.nodeId, shard.shardIndex));
        heapBytes += threads.getCurrentThreadAllocatedBytes();
        for (Stage stage = Stage.SHARDS; stage != null; stage = shard.runBackgroundWork()) {
            long endNanos = threads.getCurrentThreadCpuTime();
            nanosByStage.merge(stage, endNanos - startNanos, Long::sum);
            startNanos = endNanos;
        }
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            moveFrames(shard.peerBuffers[nodeId], getPeerInput(LINK_TICKS, nodeId, shard.shardIndex));
        }
        for (int index = 0; index < SHARD_COUNT; index++) {
            moveFrames(shard.shardBuffers[index], getPeerInput(1, shard.nodeId, index));
        }
        countResponses(shard.responses);
    }

    private static void moveFrames(ByteWriter output, ByteWriter input) {
        input.writeBytes(output.getArray(), 0, output.getSize());
        output.clear();
    }

    private ByteWriter getPeerInput(int delayTicks, int nodeId, int shardIndex) {
        int slot = (tick + delayTicks) % (LINK_TICKS + 1);
        return peerInputs.get((slot * NODE_COUNT + nodeId - 1) * SHARD_COUNT + shardIndex);
    }

    private void countResponses(ByteWriter responses) {
        ByteReader reader = new ByteReader(responses.getArray(), 0, responses.getSize());
        ByteReader frame = new ByteReader();
        while (reader.hasRemaining()) {
            FrameType.read(reader.readFrame(frame));
            frame.readVarLong();
            if (frame.readByte() == 0) {
                answerCount++;
            } else if (refusalCount++ == 0) {
                System.out.println("first refusal: " + frame.readString());
            }
        }
        responses.clear();
    }
}
