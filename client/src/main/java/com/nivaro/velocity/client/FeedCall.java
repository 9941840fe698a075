package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.codec.OutcomeCursor;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one page of a stream's outcome feed from all partitions. */
record FeedCall(Call call, StreamCodec stream, OutcomeCursor cursor, int limit, ReadOptions options) {
    private record PartitionPage(int partition, List<DecisionResult> outcomes, List<Timeline> timelines) {}

    static CompletableFuture<OutcomePage> readOutcomes(
            Call call, String streamName, @Nullable String cursorText, int limit, ReadOptions options) {
        StreamCodec stream = call.cluster().getStream(streamName);
        if (limit < 1 || limit > VelocityClient.MAX_OUTCOME_PAGE_SIZE) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "limit=%s is outside 1 to %s".formatted(limit, VelocityClient.MAX_OUTCOME_PAGE_SIZE));
        }
        OutcomeCursor cursor =
                OutcomeCursor.parse(cursorText, streamName, call.cluster().getClusterId());
        FeedCall feed = new FeedCall(call, stream, cursor, limit, options.withMaxStalenessMillis(0));
        List<CompletableFuture<PartitionPage>> reads = IntStream.range(0, feed.getPartitionCount())
                .mapToObj(feed::readFromCursor)
                .toList();
        return FutureResults.whenAllDone(reads, () -> feed.createPage(reads));
    }

    /** Nodes of 0.1.0 refuse the flag for timelines, so it is sent only once a second timeline is known to exist. */
    private CompletableFuture<PartitionPage> readFromCursor(int partition) {
        long skipCount = cursor.getExpectedCount(partition);
        return readPartition(partition, skipCount, cursor.countsByTimeline().size() > 1)
                .exceptionallyCompose(
                        failure -> FutureResults.unwrapFailure(failure) instanceof VelocityException refusal
                                        && refusal.getCode() == ErrorCode.INVALID_TOKEN
                                ? readPartition(partition, skipCount, true)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Reads again if the timelines in the answer show that {@code skipCount} was not the cursor's position. */
    private CompletableFuture<PartitionPage> readPartition(int partition, long skipCount, boolean resolvesTimelines) {
        // Twice the even share fills most pages without fetching many outcomes that do not fit.
        int partitionLimit =
                Math.min(Math.min(limit, Limits.MAX_OUTCOME_FEED_COUNT), Math.max(32, 2 * limit / getPartitionCount()));
        ByteWriter query = new ByteWriter()
                .writeVarLong(stream.getId())
                .writeVarLong(skipCount)
                .writeVarLong(partitionLimit);
        if (resolvesTimelines) {
            query.writeBoolean(true);
        }
        return call.submitRead(FrameType.READ_OUTCOME_FEED, partition, false, query, options, this::decodePage)
                .thenCompose(page -> {
                    long consumedCount = cursor.getConsumedCount(partition, page.timelines);
                    return consumedCount == skipCount
                            ? CompletableFuture.completedFuture(page)
                            : readPartition(partition, consumedCount, page.timelines.size() > 1);
                });
    }

    private PartitionPage decodePage(ByteReader answer, int partition, int nodeId) {
        ReadHeader.read(answer, partition);
        List<DecisionResult> outcomes = answer.readList(
                element -> DecisionCalls.readOwnOutcome(call.cluster(), stream, true, element, partition));
        UUID clusterId = call.cluster().getClusterId();
        return new PartitionPage(
                partition,
                outcomes,
                answer.hasRemaining() ? Timeline.readList(answer, clusterId) : List.of(new Timeline(clusterId, 0)));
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
        Map<Integer, List<Timeline>> timelinesByPartition =
                pages.stream().collect(Collectors.toMap(PartitionPage::partition, PartitionPage::timelines));
        cursor.requireCommonTimeline(call.cluster().getClusterId(), timelinesByPartition.values());
        Map<Integer, Long> addedCounts = outcomes.stream()
                .collect(Collectors.groupingBy(outcome -> outcome.position().partition(), Collectors.counting()));
        return new OutcomePage(
                outcomes, cursor.advance(addedCounts, timelinesByPartition).toString());
    }

    private int getPartitionCount() {
        return call.cluster().getLayout().getPartitionCount();
    }
}
