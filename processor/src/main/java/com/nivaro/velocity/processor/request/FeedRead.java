package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.ErasedOutcomes;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.ExpiredOutcomeRanges;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentEpochs;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A page of a partition's outcome feed, with the timelines and the expired outcomes that a cursor must count. */
final class FeedRead implements PreparedRead {
    /** A page ends with the outcome that takes it to this size. */
    private static final int MAX_PAGE_BYTES = 1024 * 1024;

    /** A client holds one page of every partition at once, so the partitions share this size. */
    private static final int MAX_TOTAL_PAGE_BYTES = 8 * 1024 * 1024;

    private final PartitionComponents components;
    private final int partitionCount;
    private final int streamId;
    private final long skipCount;
    private final int limit;

    /** A client of release 0.3.0 hides the expired outcomes from its caller, so its pages end before them. */
    private final boolean reportsExpiry;

    /** The keys of {@link #limit} outcomes, then those of the spans that contain the first, by rising level. */
    private final byte[][] keys;

    FeedRead(
            PartitionComponents components,
            int partitionCount,
            int streamId,
            long skipCount,
            int limit,
            boolean reportsExpiry) {
        this.components = components;
        this.partitionCount = partitionCount;
        this.streamId = streamId;
        this.skipCount = skipCount;
        this.limit = limit;
        this.reportsExpiry = reportsExpiry;

        int highestLevel = Math.min(
                FeedRecord.MAX_SPAN_LEVEL,
                Long.SIZE - Long.numberOfLeadingZeros(components.feed().getCount(streamId)) - 1);
        int spanCount = reportsExpiry && canExpire() ? Math.max(0, highestLevel - FeedRecord.MIN_SPAN_LEVEL + 1) : 0;
        keys = new byte[limit + spanCount][];
        Arrays.setAll(
                keys,
                index -> index < limit
                        ? RecordKeys.createFeedKey(streamId, skipCount + index)
                        : FeedRecord.createSpanKey(streamId, getSpanLevel(index), skipCount));
    }

    @Override
    public byte[][] getRecordKeys() {
        return keys;
    }

    @Override
    public boolean isSecondaryKey() {
        return false;
    }

    @Override
    public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
        return !reportsExpiry && isDecided(0) && canHaveGaps() && findOutcome(stored[0]) == null
                ? new VelocityException(
                        ErrorCode.INVALID_TOKEN,
                        ("the next outcome has expired unread; to continue without it, take the cursor that `velocity"
                                        + " outcomes %s --after CURSOR --skip-expired --limit 0` prints, or upgrade the client")
                                .formatted(getStream().name()))
                : null;
    }

    @Override
    public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
        List<byte[]> page = new ArrayList<>();
        List<Long> expiredCounts = new ArrayList<>();
        int pageBytes = 0;
        int maxPageBytes = Math.min(MAX_PAGE_BYTES, MAX_TOTAL_PAGE_BYTES / partitionCount);
        ExpiredOutcomeRanges expiredRanges = components.feed().getExpiredRanges(streamId);
        long expiredCount = reportsExpiry
                ? Math.max(countExpiredInSpan(stored), expiredRanges.countExpired(skipCount, getExpiredTime()))
                : 0;

        List<String> erasedKeys = new ArrayList<>();
        for (long index = expiredCount; index < limit && isDecided(index) && pageBytes < maxPageBytes; index++) {
            byte[] outcome = findOutcome(stored[(int) index]);
            if (outcome == null && isErasedDecision(stored[(int) index])) {
                // The consumer first gets the earlier outcomes, and must then agree to pass this one.
                if (!page.isEmpty()) {
                    break;
                }
                erasedKeys.add(ErasedOutcomes.readIdempotencyKey(Objects.requireNonNull(stored[(int) index])));
            }
            if (outcome == null && reportsExpiry && canHaveGaps()) {
                expiredCount++;
                continue;
            }
            // Clients merge the pages of partitions by time, so a page ends where log time was set back.
            if (outcome == null
                    || (!page.isEmpty() && OutcomeRecord.getTime(outcome) < OutcomeRecord.getTime(page.getLast()))) {
                break;
            }
            page.add(outcome);
            pageBytes += outcome.length;
            expiredCounts.add(expiredCount);
        }
        if (page.isEmpty() && expiredCount > 0 && erasedKeys.isEmpty()) {
            expiredRanges.addRange(skipCount, skipCount + expiredCount, getExpiredTime());
        }
        answer.writeList(page, OutcomeRecord::writeOutcome);
        components.lineage().writeOutcomeCounts(streamId, answer);
        RecentEpochs epochs = components.lineage().getEpochs();
        boolean listsEpochs = reportsExpiry && epochs.isRecording();
        if (expiredCount > 0 || listsEpochs) {
            expiredCounts.forEach(answer::writeVarLong);
            answer.writeVarLong(expiredCount);
        }
        if (listsEpochs) {
            answer.writeList(
                    epochs.listEpochs(
                            streamId,
                            components.progress().getOffset(),
                            components.feed().getCount(streamId)),
                    FeedHistory.Epoch::write);
        }
        if (listsEpochs && !erasedKeys.isEmpty()) {
            answer.writeBoolean(true).writeList(erasedKeys, (key, list) -> list.writeString(key));
        }
    }

    /** Returns how many outcomes from the first are in a span that has expired. */
    private long countExpiredInSpan(byte[] @Nullable [] stored) {
        for (int index = keys.length - 1; index >= limit; index--) {
            byte[] span = stored[index];
            if (span != null && isDecided(0) && FeedRecord.getLatestTime(span) <= getExpiredTime()) {
                long spanLength = 1L << getSpanLevel(index);
                return spanLength - (skipCount & (spanLength - 1));
            }
        }
        return 0;
    }

    private boolean isDecided(long index) {
        return index
                < components
                                .archivedDecisions()
                                .countVisibleOutcomes(
                                        streamId, components.feed().getCount(streamId))
                        - skipCount;
    }

    private byte @Nullable [] findOutcome(byte @Nullable [] value) {
        if (value != null && components.erasures().getTombstones().hidesOutcome(value)) {
            return null;
        }
        // Release 0.2.0 lists the outcomes from a checkpoint of 0.1.0 indefinitely.
        boolean hasExpired = value != null
                && canExpire()
                && components.windows().getRules().isActive()
                && OutcomeRecord.computeMaxEventTime(value) <= getExpiredTime();
        return hasExpired ? null : FeedRecord.findOutcome(getStream().name(), value, getExpiredTime());
    }

    /** Returns whether a feed record is of an erased decision on an event or a key, whose outcome would never have expired. */
    private boolean isErasedDecision(byte @Nullable [] value) {
        return value != null
                && components.erasures().getTombstones().hidesOutcome(value)
                && (OutcomeRecord.isErased(value) || !FeedRecord.isOfAppend(value));
    }

    private int getSpanLevel(int keyIndex) {
        return FeedRecord.MIN_SPAN_LEVEL + keyIndex - limit;
    }

    /** An erased outcome counts as an expired one, so a consumer that has not read it is told. */
    private boolean canHaveGaps() {
        return canExpire() || !components.erasures().getTombstones().isEmpty();
    }

    private boolean canExpire() {
        return components.progress().getHorizon().canExpire(getStream());
    }

    /** A cursor skips an outcome for good, so this uses log time: after a jump, the read's time is ahead of the expiry. */
    private long getExpiredTime() {
        ApplyProgress progress = components.progress();
        return progress.getHorizon().getExpiredTime(getStream(), progress.getLogTime());
    }

    private StreamDefinition getStream() {
        return components.getSchema().getStreams().get(streamId);
    }
}
