package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The segments and dictionaries of one partition. One thread at a time prepares and publishes states. {@link #findValue}
 * and the scans are thread-safe, read the published state, and never wait for that thread.
 *
 * <p>Each prepare builds on the last prepared state, so several can precede one commit of the manifest. One that fails
 * has no effect. Committed bytes are never rewritten.
 */
public final class SegmentStore implements Closeable {
    private interface DraftChange {
        void applyTo(StateDraft draft) throws IOException;
    }

    private interface SegmentRead<T extends @Nullable Object> {
        T readFrom(RecordReader records) throws IOException;
    }

    private final StoreContext context;

    /** Names this object in the positions of scans, because two replicas can continue one file differently. It is 0 until a scan needs it. */
    private final AtomicLong instanceId = new AtomicLong();

    private long logIndex;
    private SegmentState prepared;
    private volatile SegmentState published;

    /** Does no I/O. {@code saltSource} must be unpredictable, because it also keys the hash of the dictionaries. */
    public SegmentStore(Path directory, SegmentState state, SegmentOptions options, RandomGenerator saltSource) {
        this(directory, state, options, new SpareFiles(), saltSource);
    }

    /** New segments overwrite {@code spareFiles}. */
    public SegmentStore(
            Path directory,
            SegmentState state,
            SegmentOptions options,
            SpareFiles spareFiles,
            RandomGenerator saltSource) {
        context = StoreContext.create(directory, options, spareFiles, saltSource);
        prepared = state;
        published = state;
    }

    /** Reads the committed pages of the files whose names satisfy {@code isSelected}, and throws {@link DamagedStoreException} if one is wrong. */
    public static void verifyFiles(Path directory, SegmentState state, Predicate<String> isSelected, Pacer pacer)
            throws IOException {
        try (var blocks = new BlockReader(directory, 1)) {
            for (BlockFile file : state.listBlockFiles()) {
                if (isSelected.test(file.getName())) {
                    blocks.verifyFile(file, pacer);
                }
            }
        }
    }

    /** Returns the published state. */
    public SegmentState getState() {
        return published;
    }

    /**
     * Sets a log index after which no record of the following appends was put. It goes to their {@link Extent}s, and is the sort key of their
     * blocks without events, which only release 0.4.0 reads.
     */
    public void setLogIndex(long index) {
        logIndex = index;
    }

    /** Makes the next prepared state one of {@link SegmentState#startChecksums}. */
    public void startChecksums(long checkpointIndex) {
        prepared = prepared.startChecksums(checkpointIndex);
    }

    /** Prepares {@link Completeness#PROVEN}, for the records of the checkpoint with {@code checkpointIndex}. */
    public SegmentState prepareProven(long checkpointIndex) {
        prepared = prepared.startChecksums(checkpointIndex).markProven();
        return prepared;
    }

    /**
     * Reads back what has been appended since {@code previous} was published, and returns the sum of the hashes of those records.
     * Only one append may lie between.
     *
     * @throws DamagedStoreException if the files have other records than were appended
     */
    public long verifyAppend(SegmentState previous, Pacer pacer) throws IOException {
        var scanner = new SegmentScanner(context, published, pacer);
        long checksum = 0;
        for (Segment segment : published.segments()) {
            Segment earlier = previous.findSegment(segment.id());
            if (earlier == null || !earlier.extents().equals(segment.extents())) {
                scanner.verifyChecksum(SegmentRange.listRanges(segment).getLast());
                checksum += segment.extents().sumChecksums()
                        - (earlier == null ? 0 : earlier.extents().sumChecksums());
            }
        }
        return checksum;
    }

    /** {@code logTime} is that of the checkpoint. */
    public SegmentAppender beginAppend(long logTime, IndexEntrySink sink, Pacer pacer) {
        return new SegmentAppender(new StateDraft(context, prepared, pacer), sink, logTime, logIndex, state -> {
            if (state == null) {
                unloadDictionaries();
            } else {
                prepared = state;
            }
        });
    }

    /** Seals each open segment that satisfies {@code shouldSeal}, so that later records start a new one. */
    public SegmentState prepareSeal(Predicate<Segment> shouldSeal, Pacer pacer) throws IOException {
        return prepareChange(pacer, draft -> sealSegments(draft, shouldSeal));
    }

    /** Seals every segment and dictionary. The files are immutable afterwards, so other stores may use hard links to them. */
    public SegmentState prepareSealAll(Pacer pacer) throws IOException {
        return prepareChange(pacer, draft -> {
            sealSegments(draft, _ -> true);
            for (DictionaryState dictionary : prepared.dictionaries()) {
                if (!dictionary.isRetired()) {
                    draft.retireDictionary(dictionary.getId());
                }
            }
        });
    }

    /** Removes each segment, sealed or open, that satisfies {@code shouldDrop}, and the dictionaries that only they use. */
    public SegmentState prepareDrop(Predicate<Segment> shouldDrop) {
        StateDraft draft = new StateDraft(context, prepared, StoreContext.UNLIMITED);
        draft.dropSegments(shouldDrop);
        prepared = draft.toState();
        return prepared;
    }

    /** Replaces each segment by the result of {@code replacement}, which has the same id. A change retires its dictionary. */
    public SegmentState prepareReplacement(UnaryOperator<Segment> replacement, Pacer pacer) throws IOException {
        return prepareChange(pacer, draft -> draft.replaceSegments(replacement));
    }

    /**
     * Returns the replacement of a sealed segment, which lacks the rows that {@code filter} selects. It writes and
     * syncs the empty {@code target} only if there are such rows. Thread-safe; it changes no state.
     */
    public Segment rewriteSegment(
            Segment source, BlockFile target, RowFilter filter, Pacer pacer, BooleanSupplier isCancelled)
            throws IOException {
        return readUnlessDropped(
                published,
                source,
                source,
                records -> new SegmentRewriter(context, records, source, filter, pacer, isCancelled)
                        .rewriteSegment(target));
    }

    /** {@code dictionary} is that of the segments to purge, or null. Thread-safe. */
    public SegmentPurger openPurger(
            Tombstones tombstones, @Nullable DictionaryState dictionary, Pacer pacer, BooleanSupplier isCancelled)
            throws IOException {
        return new SegmentPurger(context, tombstones, dictionary, pacer, isCancelled);
    }

    /** Seals a dictionary and its open segment, unless it is retired or has been dropped. */
    public SegmentState prepareRetirement(long dictionaryId, Pacer pacer) throws IOException {
        DictionaryState dictionary = prepared.findDictionary(dictionaryId);
        return dictionary == null || dictionary.isRetired()
                ? prepared
                : prepareChange(pacer, draft -> draft.retireDictionary(dictionaryId));
    }

    /** Replaces a retired dictionary by one with the same ordinals, unless it has been dropped. */
    public SegmentState prepareDictionary(DictionaryState next) throws IOException {
        return prepareChange(StoreContext.UNLIMITED, draft -> draft.replaceDictionary(next));
    }

    /** * Returns to the published state, so that the next prepare overwrites what has been prepared. Call it only if no
     * manifest on disk can have a prepared state.
     */
    public void discardPrepared() {
        if (!prepared.equals(published)) {
            prepared = published;
            unloadDictionaries();
        }
        // A failed attempt may have read a file that it created. The next one creates it again, with the same salt.
        context.blocks().retainFiles(published.listBlockFiles());
    }

    /** Makes a prepared state visible. Files that it does not list may then be deleted or recycled, even during a lookup. */
    public void publish(SegmentState state) {
        published = state;
        context.blocks().retainFiles(state.listBlockFiles());
        context.dictionaries().releaseIdleTexts();
    }

    /** Reads the dictionaries that an append would read, until they exceed their bound. Until then, a lookup reads its few texts from the files. */
    public void loadDictionaries(Pacer pacer) throws IOException {
        try (var draft = new StateDraft(context, prepared, pacer)) {
            for (DictionaryState dictionary : prepared.dictionaries()) {
                if (!dictionary.isRetired() && !context.dictionaries().exceedsBound()) {
                    draft.loadDictionary(dictionary.getId());
                }
            }
        }
    }

    /** Returns the off-heap memory in use. Thread-safe. */
    public long getDictionaryBytes() {
        return context.dictionaries().getAllocatedBytes();
    }

    /** Returns the number of read requests so far. Thread-safe. */
    public long getReadCount() {
        return context.blocks().getReadCount();
    }

    /** Returns the last version of {@code key} in a block, or null if the block lacks the key or has been dropped. */
    public byte @Nullable [] findValue(long address, byte[] key) throws IOException {
        return findValue(address, key, new RecentBlock());
    }

    /** Like {@link #findValue(long, byte[])}, for one of several keys that may share blocks. */
    public byte @Nullable [] findValue(long address, byte[] key, RecentBlock recent) throws IOException {
        SegmentState state = published;
        Segment segment = state.findSegment(BlockAddress.getSegmentId(address));
        int pageIndex = BlockAddress.getPageIndex(address);
        if (segment == null || pageIndex >= segment.pageCount()) {
            return null;
        }
        try {
            return this.<byte @Nullable []>readUnlessDropped(
                    state, segment, null, records -> records.findValue(segment, pageIndex, key, recent));
        } catch (RewrittenSegmentException _) {
            return findValue(address, key, recent);
        }
    }

    /** Visits the first version of each event of a stream whose log offset is at least {@code fromOffset}, in log order. It skips the segments that have no time after {@code cutoffTime}. */
    public void scanEvents(int streamId, long fromOffset, long cutoffTime, RecordVisitor visitor) throws IOException {
        var nextOffset = new AtomicLong(fromOffset);
        try {
            scanPublishedEvents(streamId, fromOffset, cutoffTime, visitor, nextOffset::setPlain);
        } catch (RewrittenSegmentException _) {
            scanEvents(streamId, nextOffset.getPlain(), cutoffTime, visitor);
        }
    }

    private void scanPublishedEvents(
            int streamId, long fromOffset, long cutoffTime, RecordVisitor visitor, LongConsumer progressListener)
            throws IOException {
        SegmentState state = published;
        for (Segment segment : state.segments()) {
            if (segment.hasEvents(streamId)
                    && segment.endOffset() > fromOffset
                    && segment.highestTime() > cutoffTime
                    && !readUnlessDropped(
                            state,
                            segment,
                            true,
                            records -> records.scanEvents(segment, fromOffset, visitor, progressListener))) {
                return;
            }
        }
        context.dictionaries().releaseRetiredTexts();
    }

    /** Visits every version of every record of a segment, by rising address. */
    public void scanSegment(long segmentId, RecordVisitor visitor, Pacer pacer) throws IOException {
        SegmentState state = published;
        Segment segment = state.findSegment(segmentId);
        if (segment != null) {
            readUnlessDropped(state, segment, true, records -> records.scanSegment(segment, visitor, pacer));
        }
    }

    /** See {@link StoredHistory#scanKeyEvents}. It adds the blocks that have those events to {@code retainedBlocks}. */
    public long scanKeyEvents(StoredHistory.KeyRange range, RecordVisitor visitor, RecentBlock retainedBlocks)
            throws IOException {
        SegmentState state = published;
        var scan = new KeyEventScan(context, state, range, visitor, retainedBlocks);
        try {
            for (Segment segment : scan.listSegments()) {
                if (!scan.scanSegment(segment)) {
                    return scan.getVisitedOffset();
                }
            }
            return 0;
        } catch (DamagedStoreException damage) {
            if (published.equals(state)) {
                throw damage;
            }
            // A file of the former state may have been deleted or recycled.
            return scanKeyEvents(
                    new StoredHistory.KeyRange(
                            range.streamId(),
                            range.primaryKey(),
                            scan.getVisitedOffset(),
                            range.cutoffTime(),
                            range.maxReadCount()),
                    visitor,
                    retainedBlocks);
        }
    }

    /** See {@link StoredHistory#scanOutcomes}. */
    public boolean scanOutcomes(StoredHistory.BlockPosition start, StoredHistory.OutcomeVisitor visitor)
            throws IOException {
        long storeId = instanceId.updateAndGet(
                id -> id != 0 ? id : context.saltSource().nextLong() | 1);
        long firstSegmentId = start.storeId() == storeId ? start.segmentId() : 0;
        SegmentState state = published;
        for (Segment segment : state.segments()) {
            if (segment.kind() != SegmentKind.PERMANENT || segment.id() < firstSegmentId) {
                continue;
            }
            boolean isResumed = segment.id() == firstSegmentId && segment.file().generation() == start.generation();
            var position = new StoredHistory.BlockPosition(
                    storeId, segment.id(), segment.file().generation(), isResumed ? start.pageIndex() : 0);
            try {
                if (!readUnlessDropped(
                        state, segment, true, records -> records.scanOutcomes(segment, position, visitor))) {
                    return false;
                }
            } catch (RewrittenSegmentException _) {
                return scanOutcomes(position, visitor);
            }
        }
        return true;
    }

    /** Releases memory and descriptors. Lookups that are running complete. */
    @Override
    public void close() {
        context.dictionaries().close();
        context.blocks().close();
    }

    private void sealSegments(StateDraft draft, Predicate<Segment> shouldSeal) throws IOException {
        for (Segment segment : prepared.segments()) {
            if (!segment.isSealed() && shouldSeal.test(segment)) {
                draft.sealSegment(segment);
            }
        }
    }

    private SegmentState prepareChange(Pacer pacer, DraftChange change) throws IOException {
        try (var draft = new StateDraft(context, prepared, pacer)) {
            change.applyTo(draft);
            prepared = draft.toState();
            return prepared;
        }
    }

    /** The entries in memory may be ahead of the prepared state, so the next append reads them again. */
    private void unloadDictionaries() {
        context.dictionaries().retainDictionaries(_ -> false);
    }

    /** The file of a segment that has been dropped meanwhile may have any content, which is not damage. */
    private <T extends @Nullable Object> T readUnlessDropped(
            SegmentState state, Segment segment, T droppedResult, SegmentRead<T> read) throws IOException {
        try {
            return read.readFrom(new RecordReader(context, state));
        } catch (DamagedStoreException damage) {
            SegmentState currentState = published;
            Segment current = currentState.findSegment(segment.id());
            if (current == null) {
                return droppedResult;
            }
            if (current.file().generation() != segment.file().generation()
                    || getDictionaryGeneration(currentState, current) != getDictionaryGeneration(state, segment)) {
                throw new RewrittenSegmentException(segment);
            }
            throw damage;
        }
    }

    private static int getDictionaryGeneration(SegmentState state, Segment segment) {
        DictionaryState dictionary = state.findDictionary(segment.dictionaryId());
        return dictionary == null ? 0 : dictionary.texts().generation();
    }

    /** Is no damage: the read may be repeated from its start. */
    private static final class RewrittenSegmentException extends IOException {
        private static final long serialVersionUID = 1;

        RewrittenSegmentException(Segment segment) {
            super(segment.file().getName() + " was rewritten while it was read");
        }
    }
}
