package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.storage.reconciliation.Candidates;
import com.nivaro.velocity.storage.reconciliation.RecordChunks;
import com.nivaro.velocity.storage.reconciliation.RecordMerger;
import com.nivaro.velocity.storage.reconciliation.RecordQuery;
import com.nivaro.velocity.storage.reconciliation.SnapshotRecords;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries one source after the other for the records that a store lacks, in parts that fit the heap, and merges them. Not thread-safe. */
final class SourceMerger {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceMerger.class);
    private static final long MAX_CANDIDATE_BYTES =
            Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

    /** No source has that many records. */
    private static final int MAX_PART_COUNT = 1 << 20;

    enum Result {
        /** The source has no suitable checkpoint, or one of another history. */
        UNAVAILABLE,
        MERGED,
        MERGED_PROVEN
    }

    interface Source {
        /** Returns null if it has no suitable checkpoint. */
        RecordExchange.@Nullable Origin runQuery(RecordQuery query, SnapshotRecords.Visitor visitor) throws IOException;
    }

    private final RunningStore store;
    private final StoreTransfers transfers;
    private final StoreReconciliation.Peers peers;
    private final RecordMerger merger;
    private long @Nullable [] chunkHashes;

    SourceMerger(RunningStore store, StoreTransfers transfers, StoreReconciliation.Peers peers) {
        this.store = store;
        this.transfers = transfers;
        this.peers = peers;
        merger = new RecordMerger(store);
    }

    RunningStore getStore() {
        return store;
    }

    int getUnorderedStateCount() {
        return merger.getUnorderedStateCount();
    }

    Result mergeSource(String sourceName, Source source) throws IOException {
        if (chunkHashes == null) {
            store.readSnapshot(
                    (records, _) -> chunkHashes = RecordChunks.listHashes(records, RecordQuery.MAX_CHUNK_COUNT));
        }
        long startCount = merger.getAddedCount();
        try {
            return runQueries(
                    source,
                    new ArrayDeque<>(List.of(
                            new RecordQuery(false, 0, 1, Objects.requireNonNull(chunkHashes)),
                            new RecordQuery(true, 0, 1, new long[0]))));
        } finally {
            if (merger.getAddedCount() > startCount) {
                LOGGER.warn(
                        "Partition {} lacked {} records, and has added them from {}",
                        store.files().getManifest().partition(),
                        merger.getAddedCount() - startCount,
                        sourceName);
            }
        }
    }

    private Result runQueries(Source source, Deque<RecordQuery> queries) throws IOException {
        boolean isProven = true;
        for (RecordQuery query; (query = queries.poll()) != null; ) {
            var candidates = new Candidates(MAX_CANDIDATE_BYTES);
            RecordExchange.Origin origin;
            try {
                origin = source.runQuery(query, candidates);
            } catch (Candidates.OverflowException overflow) {
                if (query.partCount() >= MAX_PART_COUNT) {
                    throw overflow;
                }
                query.splitQuery().forEach(queries::addFirst);
                continue;
            }
            if (origin == null || !tryReachIndex(origin.checkpoint().point().index())) {
                return Result.UNAVAILABLE;
            }
            CheckpointSummary summary =
                    store.reader().readSummary(origin.checkpoint().metadata());
            if (!store.readSummary().continuesFrom(summary)) {
                return Result.UNAVAILABLE;
            }
            if (query.selectsKeyState()) {
                store.readSnapshot((records, _) -> candidates.removeEqualKeyState(records));
            }
            merger.mergeRecords(candidates, summary, origin.isIntact());
            isProven &= origin.isProven();
        }
        return isProven ? Result.MERGED_PROVEN : Result.MERGED;
    }

    /** Only a checkpoint at or after the source's must have all its records. */
    private boolean tryReachIndex(long index) throws IOException {
        for (int waitCount = 0; store.getIndex() < index; waitCount++) {
            transfers.requestCheckpoint(index);
            if (!peers.waitForCheckpoint(waitCount)) {
                return false;
            }
        }
        return true;
    }
}
