package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.HistoryReader;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the pages of a running cluster, and waits out its outages. */
public final class ClusterSource implements HistorySource {
    /** Bounds the CPU time and the disk reads that an export takes from the nodes. */
    private static final int MAX_REQUEST_COUNT = 4;

    private static final long RETRY_DELAY_MILLIS = 200;
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final HistoryReader reader;
    private final ClusterLayout layout;

    private final Consumer<String> log;
    private final Semaphore permits = new Semaphore(MAX_REQUEST_COUNT, true);

    /** By partition, the node that has given the last hint, which no other can use. */
    private final AtomicIntegerArray nodeIds;

    private final long[] lastOffsets;

    /** By partition, the offset at which its erasures were counted last. */
    private final AtomicLongArray currentOffsets;

    /** Reads the last offsets, so a schema that is confirmed afterwards covers every record. */
    public ClusterSource(HistoryReader reader, int streamId, Consumer<String> log) throws IOException {
        this.reader = reader;

        this.log = log;
        layout = reader.getLayout();
        nodeIds = new AtomicIntegerArray(layout.getPartitionCount());
        currentOffsets = new AtomicLongArray(layout.getPartitionCount());
        countErasures(streamId);
        lastOffsets = IntStream.range(0, layout.getPartitionCount())
                .mapToLong(currentOffsets::get)
                .toArray();
    }

    @Override
    public long countErasures(int streamId) throws IOException {
        long count = 0;
        for (int partition = 0; partition < layout.getPartitionCount(); partition++) {
            HistoryReader.Result result =
                    sendRequest(partition, HistoryRequestBody.createEmpty(streamId), ReadOptions.DEFAULTS);
            currentOffsets.set(partition, result.position().offset());
            count += result.page().erasureCount();
        }
        return count;
    }

    @Override
    public int getPartitionCount() {
        return layout.getPartitionCount();
    }

    @Override
    public long getLastOffset(int partition) {
        return lastOffsets[partition];
    }

    /** Any replica that has reached the last offset may answer. If data loss has taken that, the token is refused. */
    @Override
    public HistoryPage readPage(int partition, HistoryRequestBody request) throws IOException {
        long minOffset = Math.max(request.lastOffset(), currentOffsets.get(partition));
        ReadOptions options = ReadOptions.DEFAULTS
                .withMaxStalenessMillis(ReadOptions.UNLIMITED_STALENESS_MILLIS)
                .withMinPosition(Token.of(layout.getClusterId(), Map.of(partition, minOffset)));
        return sendRequest(partition, request, options).page();
    }

    private HistoryReader.Result sendRequest(int partition, HistoryRequestBody request, ReadOptions options)
            throws IOException {
        try {
            permits.acquire();
            try {
                return retryRequest(partition, request, options);
            } finally {
                permits.release();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the export was interrupted");
        }
    }

    private HistoryReader.Result retryRequest(int partition, HistoryRequestBody request, ReadOptions options)
            throws InterruptedException {
        for (long nextReportNanos = System.nanoTime(); ; Thread.sleep(RETRY_DELAY_MILLIS)) {
            // A count of the erasures runs beside the partition's pages, and must not change their node.
            boolean isPage = request.lastOffset() > 0;
            int nodeId = isPage ? nodeIds.getAndSet(partition, NodeAddress.NO_NODE) : NodeAddress.NO_NODE;
            try {
                HistoryReader.Result result = reader.readPage(partition, request, options.withPinnedNode(nodeId))
                        .get();
                if (isPage) {
                    nodeIds.set(partition, result.nodeId());
                }
                return result;
            } catch (ExecutionException failure) {
                if (!(Futures.unwrapFailure(Objects.requireNonNull(failure.getCause()))
                        instanceof VelocityException refusal)) {
                    throw new IllegalStateException(failure.getCause());
                }
                if (nodeId == NodeAddress.NO_NODE && !refusal.isRetryable()) {
                    throw refusal;
                }
                if (nodeId == NodeAddress.NO_NODE && System.nanoTime() - nextReportNanos >= 0) {
                    nextReportNanos = System.nanoTime() + REPORT_INTERVAL_NANOS;
                    log.accept("waiting for partition %s: %s".formatted(partition, refusal.getMessage()));
                }
            }
        }
    }
}
