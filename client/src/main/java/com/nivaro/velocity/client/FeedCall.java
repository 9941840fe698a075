package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.OutcomeCursor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one page of a stream's outcome feed from all partitions. */
record FeedCall(Call call, StreamCodec stream, OutcomeCursor cursor, int limit, ReadOptions options) {
    /** Nodes bound a page by its encoded size, but a field of 3 bytes takes about 100 on the heap. */
    private static final int MAX_PAGE_FIELD_COUNT = 500_000;

    /** The erased decisions that an error names. */
    private static final int MAX_NAMED_COUNT = 10;

    /** {@code expiredCounts} has the number of expired outcomes from the cursor to each outcome, and to the page's end.
     * {@code erased} has the erased decisions among those before the first outcome. */
    private record PartitionPage(
            int partition,
            List<DecisionResult> outcomes,
            FeedHistory history,
            long[] expiredCounts,
            List<ErasedOutcome> erased) {
        PartitionPage prependGap(long count, List<ErasedOutcome> earlierErased) {
            return new PartitionPage(
                    partition,
                    outcomes,
                    history,
                    Arrays.stream(expiredCounts).map(own -> own + count).toArray(),
                    Stream.concat(earlierErased.stream(), erased.stream()).toList());
        }
    }

    static CompletableFuture<OutcomePage> readOutcomes(
            Call call, String streamName, @Nullable String cursorText, int limit, ReadOptions options) {
        StreamCodec stream = call.cluster().getStream(streamName);
        int minLimit = options.skipExpired() ? 0 : 1;
        if (limit < minLimit || limit > VelocityClient.MAX_OUTCOME_PAGE_SIZE) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "limit=%s is outside %s to %s".formatted(limit, minLimit, VelocityClient.MAX_OUTCOME_PAGE_SIZE));
        }
        OutcomeCursor cursor =
                OutcomeCursor.parse(cursorText, streamName, call.cluster().getClusterId());
        // Without a cursor, the feed starts at the oldest outcome that is retained.
        ReadOptions feedOptions = cursorText == null ? options.withExpiredSkipped() : options;
        FeedCall feed = new FeedCall(call, stream, cursor, limit, feedOptions.withMaxStalenessMillis(0));
        List<CompletableFuture<PartitionPage>> reads = IntStream.range(0, feed.getPartitionCount())
                .mapToObj(partition -> feed.readPartition(partition, cursor.getExpectedCount(partition)))
                .toList();
        return FutureResults.whenAllDone(reads, () -> feed.createPage(reads));
    }

    /** Reads again if the history in the answer shows that {@code skipCount} was not the cursor's position. */
    private CompletableFuture<PartitionPage> readPartition(int partition, long skipCount) {
        return requestPage(partition, skipCount, false).thenCompose(page -> {
            long consumedCount = cursor.getConsumedCount(partition, page.history);
            return consumedCount == skipCount
                    ? skipExpiredOutcomes(page, skipCount, 0, List.of())
                    : readPartition(partition, consumedCount);
        });
    }

    /** An empty page means the end of the feed, so this reads on while a page has only expired outcomes. */
    private CompletableFuture<PartitionPage> skipExpiredOutcomes(
            PartitionPage page, long skipCount, long earlierExpiredCount, List<ErasedOutcome> earlierErased) {
        PartitionPage extended = page.prependGap(earlierExpiredCount, earlierErased);
        if (!page.outcomes.isEmpty() || page.expiredCounts[0] == 0) {
            return CompletableFuture.completedFuture(extended);
        }
        long expiredCount = extended.expiredCounts[0];
        return requestPage(page.partition, skipCount + expiredCount, true)
                .thenCompose(next -> cursor.getConsumedCount(page.partition, next.history) == skipCount
                                && next.history.timelines().equals(page.history.timelines())
                        ? skipExpiredOutcomes(next, skipCount, expiredCount, extended.erased)
                        : readPartition(page.partition, skipCount));
    }

    private CompletableFuture<PartitionPage> requestPage(int partition, long skipCount, boolean skipsExpired) {
        // Twice the even share fills most pages without fetching many outcomes that do not fit.
        int partitionLimit = skipsExpired
                ? Limits.MAX_OUTCOME_FEED_COUNT
                : Math.min(
                        Math.min(limit, Limits.MAX_OUTCOME_FEED_COUNT), Math.max(32, 2 * limit / getPartitionCount()));
        int heapLimit = MAX_PAGE_FIELD_COUNT / getPartitionCount() / Math.max(1, stream.getMaxOutcomeFieldCount());
        ByteWriter query = new ByteWriter()
                .writeVarLong(stream.getId())
                .writeVarLong(skipCount)
                .writeVarLong(Math.max(1, Math.min(partitionLimit, heapLimit)))
                .writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
        return call.submitRead(FrameType.READ_OUTCOME_FEED, partition, false, query, options, this::decodePage);
    }

    private PartitionPage decodePage(ByteReader answer, int partition, int nodeId) {
        ReadHeader.read(answer, partition);
        List<DecisionResult> outcomes = answer.readList(
                element -> DecisionCalls.readOwnOutcome(call.cluster(), stream, true, element, partition));
        long[] expiredCounts = new long[outcomes.size() + 1];
        FeedHistory history = FeedHistory.read(answer, cursor.clusterId(), expiredCounts);
        return new PartitionPage(partition, outcomes, history, expiredCounts, readErased(answer, partition));
    }

    private static List<ErasedOutcome> readErased(ByteReader answer, int partition) {
        if (!answer.hasRemaining() || !answer.readBoolean()) {
            return List.of();
        }
        // A node of release 0.4.0 says only that there is one.
        List<String> keys = answer.hasRemaining() ? answer.readList(ByteReader::readString) : List.of("");
        return keys.stream()
                .map(key -> new ErasedOutcome(partition, key.isEmpty() ? null : key))
                .toList();
    }

    /** Takes the oldest outcomes first. A partition that failed is skipped, unless the page would seem to be the end. */
    private OutcomePage createPage(List<CompletableFuture<PartitionPage>> reads) {
        List<PartitionPage> pages = reads.stream()
                .filter(read -> !read.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .toList();
        List<DecisionResult> outcomes = pages.stream()
                .flatMap(page -> page.outcomes.stream())
                // The sort is stable and log time never decreases, so each partition keeps its order.
                .sorted(Comparator.comparingLong(DecisionResult::time))
                .limit(limit)
                .toList();
        if (outcomes.isEmpty()) {
            reads.forEach(FutureResults::getResult);
        }
        Map<Integer, FeedHistory> historyByPartition =
                pages.stream().collect(Collectors.toMap(PartitionPage::partition, PartitionPage::history));
        cursor.requireCommonTimeline(historyByPartition.values());
        Map<Integer, Long> addedCounts = outcomes.stream()
                .collect(Collectors.groupingBy(
                        outcome -> outcome.position().partition(), HashMap::new, Collectors.counting()));
        long expiredCount = 0;
        for (PartitionPage page : pages) {
            long takenCount = addedCounts.getOrDefault(page.partition, 0L);
            expiredCount += page.expiredCounts[(int) takenCount];
            addedCounts.put(page.partition, takenCount + page.expiredCounts[(int) takenCount]);
        }
        List<ErasedOutcome> erased =
                pages.stream().flatMap(page -> page.erased.stream()).toList();
        if (!options.skipErased() && !erased.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.OUTCOMES_EXPIRED,
                    ("the key of an unread decision has been erased, and an approval may be unpaid: %s%s. Read with skip_erased"
                                    + " (--skip-erased, ReadOptions.withErasedSkipped), and reconcile each decision that the page names")
                            .formatted(
                                    erased.stream()
                                            .limit(MAX_NAMED_COUNT)
                                            .map(ErasedOutcome::toString)
                                            .collect(Collectors.joining(", ")),
                                    erased.size() > MAX_NAMED_COUNT ? " and others" : ""));
        }
        if (expiredCount > 0 && !options.skipExpired()) {
            throw new VelocityException(
                    ErrorCode.OUTCOMES_EXPIRED,
                    ("at least %s outcomes after the cursor have expired unread, or were erased; to continue without"
                                    + " them, read with skip_expired (--skip-expired, ReadOptions.withExpiredSkipped)")
                            .formatted(expiredCount));
        }
        OutcomeCursor next = cursor.advance(addedCounts, historyByPartition);
        // A consumer with the client of 0.3.0 passes expired outcomes through such a read, and must parse its cursor.
        boolean keepsFormat = limit == 0 && cursor.marksByPartition().isEmpty();
        return new OutcomePage(outcomes, (keepsFormat ? next.withoutMarks() : next).toString(), expiredCount, erased);
    }

    private int getPartitionCount() {
        return call.cluster().getLayout().getPartitionCount();
    }
}
