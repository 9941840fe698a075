package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.server.threads.NodeThreads;
import java.util.List;
import java.util.concurrent.ExecutorService;

/** The background threads that all partitions of a node share. */
public final class StorageThreads implements AutoCloseable {
    /** Lookups mostly wait for the disk, so there are enough threads that one is nearly always free. */
    private static final int LOOKUP_THREADS_PER_SHARD = 8;

    private static final int CHECKPOINT_THREAD_COUNT = 2;
    private static final int MERGE_THREAD_COUNT = 2;
    private static final int SCAN_THREAD_COUNT = 2;

    /** A listing waits for one read after the other. */
    private static final int HISTORY_THREAD_COUNT = 16;

    /** {@link CheckpointTransfers} uses all of them only for copies that writes wait for. */
    private static final int FETCH_THREAD_COUNT = 8;

    /** More threads than the shards leave CPUs would only slow the fetches, and delay the first replica. */
    private static final int MIN_RESTORE_THREAD_COUNT = 2;

    /** One node can fetch at full concurrency, and another at the usual one, without waiting. */
    private static final int SEND_THREAD_COUNT = FETCH_THREAD_COUNT + CheckpointTransfers.MAX_PACED_FETCH_COUNT;

    final ExecutorService lookupPool;
    final LookupBatcher lookupBatcher = new LookupBatcher(this::isClosing);
    final ExecutorService checkpointPool;
    final ExecutorService fetchPool;
    /** Loads fetched checkpoints into memory, while the next ones are fetched. */
    final ExecutorService restorePool;

    final ExecutorService sendPool;

    /** Merges indexes and compacts key state. */
    final ExecutorService mergePool;

    /** Reads the events of backfills. */
    final ExecutorService scanPool;

    /** Lists and exports events. */
    final ExecutorService historyPool;

    private volatile boolean closing;

    /** The engine bounds the tasks of each partition, and the queues are sized accordingly. */
    public StorageThreads(int partitionCount, int shardCount) {
        int queueCapacity = partitionCount + 1;
        lookupPool = NodeThreads.createPool(
                NodeThreads.createFactory("lookup"),
                LOOKUP_THREADS_PER_SHARD * shardCount + 1,
                queueCapacity * 2 * RecordReads.MAX_TASK_COUNT * EngineOptions.DEFAULTS.maxPendingRequests());
        lookupPool.execute(lookupBatcher);
        checkpointPool = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("checkpoint"), CHECKPOINT_THREAD_COUNT, queueCapacity);
        fetchPool = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("fetch"), FETCH_THREAD_COUNT, queueCapacity);
        int restoreThreadCount = Math.clamp(
                Runtime.getRuntime().availableProcessors() - shardCount - 1L,
                MIN_RESTORE_THREAD_COUNT,
                FETCH_THREAD_COUNT);
        restorePool = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("restore"), restoreThreadCount, queueCapacity);
        sendPool =
                NodeThreads.createPool(NodeThreads.createLowPriorityFactory("send"), SEND_THREAD_COUNT, queueCapacity);
        scanPool = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("scan"), SCAN_THREAD_COUNT, 2 * queueCapacity);
        historyPool = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("history"),
                HISTORY_THREAD_COUNT,
                4 * EngineOptions.MAX_HISTORY_QUERY_COUNT * queueCapacity);
        mergePool = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("merge"), MERGE_THREAD_COUNT, queueCapacity);
    }

    boolean isClosing() {
        return closing;
    }

    /** Abandons running work, which is as safe as a crash, and waits for the threads to end. */
    @Override
    public void close() {
        closing = true;
        List<ExecutorService> pools = List.of(scanPool, historyPool, lookupPool, checkpointPool, fetchPool, sendPool);
        pools.forEach(ExecutorService::shutdownNow);
        pools.forEach(ExecutorService::close);
        // Last, because checkpoints and fetches submit to them.
        List<ExecutorService> laterPools = List.of(mergePool, restorePool);
        laterPools.forEach(ExecutorService::shutdownNow);
        laterPools.forEach(ExecutorService::close);
    }
}
