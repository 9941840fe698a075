package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** The records of one partition, of which it reads the next page in the background. Confined to one thread. */
final class PartitionCursor {
    final int partition;

    private final HistorySource source;
    private final Executor executor;
    private final HistoryRequestBody range;
    private final ClockRepairs repairs;
    private final ByteReader records = new ByteReader();
    private final ByteReader header = new ByteReader();
    private @Nullable CompletableFuture<HistoryPage> nextPage;

    // Of the current record.
    private int start;
    private int length;
    private long offset;
    private long logTime;
    private long mergeTime;

    /** {@code range} is the request for the first page. */
    PartitionCursor(
            HistorySource source, int partition, HistoryRequestBody range, ClockRepairs repairs, Executor executor) {
        this.repairs = repairs;
        this.source = source;
        this.partition = partition;
        this.range = range;
        this.executor = executor;
        requestPage(range.afterOffset(), range.hint());
    }

    /** Moves to the next record, or returns false after the last. It may wait for a page. */
    boolean moveToNext() {
        while (!records.hasRemaining()) {
            if (nextPage == null) {
                return false;
            }
            HistoryPage page = nextPage.join();
            requestPage(page.throughOffset(), page.hint());
            records.wrap(page.records());
        }
        length = records.readInt();
        start = records.skipBytes(length);
        offset = header.wrap(records.getArray(), start, length).readVarLong();
        logTime = header.readVarLong();
        mergeTime = repairs.findMergeTime(offset, logTime);
        return true;
    }

    /** See {@link ClockRepairs#findMergeTime}. */
    long getMergeTime() {
        return mergeTime;
    }

    /** Returns once no request of this cursor runs, so that another cursor may read the partition. */
    void waitForPage() {
        if (nextPage != null) {
            nextPage.join();
        }
    }

    long getOffset() {
        return offset;
    }

    long getLogTime() {
        return logTime;
    }

    boolean isEvent() {
        return (header.getArray()[header.getOffset()] & HistoryPage.FLAG_EVENT) != 0;
    }

    /** Appends the {@code var} partition and the record with its length. */
    void copyRecord(ByteWriter target) {
        target.writeVarLong(partition).writeInt(length).writeBytes(records.getArray(), start, length);
    }

    private void requestPage(long afterOffset, byte[] hint) {
        var request = new HistoryRequestBody(
                range.streamId(),
                afterOffset,
                range.lastOffset(),
                range.fromTime(),
                range.toTime(),
                range.maxBytes(),
                hint);
        nextPage = afterOffset >= range.lastOffset()
                ? null
                : CompletableFuture.supplyAsync(() -> Uncheck.get(() -> source.readPage(partition, request)), executor);
    }
}
