package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryFiles;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The next {@link SegmentState} while it is prepared, with the rules for starting and ending files. Confined to one thread. */
final class StateDraft implements Closeable {
    /**
     * The newest blocks of a dictionary's keys, about 3 bytes each, are saved after this many bytes of segments per entry.
     * That bounds both the added writes and what a start reads to bring them up to date.
     */
    private static final int SEGMENT_BYTES_PER_HEAD = 48;

    private static final int MIN_PAGES_BETWEEN_HEADS = 256;
    private static final int MAX_BLOCK_NUMBER = 1 << 30;

    private final StoreContext context;
    private final Pacer pacer;
    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final NavigableMap<Long, DictionaryState> dictionaries = new TreeMap<>();
    private final Map<Integer, Long> endOffsets;
    private final Map<Long, BlockWriter> writersBySegment = new HashMap<>();
    private final Completeness completeness;

    /** The segments for which this draft has chosen the extent of their new rows. */
    private final Set<Long> extendedSegmentIds = new HashSet<>();

    private long nextFileId;

    StateDraft(StoreContext context, SegmentState state, Pacer pacer) {
        this.context = context;
        this.pacer = pacer;
        state.segments().forEach(this::putSegment);
        state.dictionaries().forEach(this::putDictionary);
        endOffsets = new HashMap<>(state.endOffsets());
        nextFileId = state.nextFileId();
        completeness = state.completeness();
    }

    boolean hasChecksums() {
        return completeness != Completeness.UNCHECKED;
    }

    /** Records that the newest segment of a series, to which rows have been added, has all up to {@code logIndex}. */
    void markCheckpoint(SegmentKind kind, int streamId, long logIndex) {
        Segment segment = findLastSegment(kind, streamId);
        if (segment != null && extendedSegmentIds.contains(segment.id())) {
            putSegment(segment.withExtents(segment.extents().addRecords(0, logIndex, true)));
        }
    }

    long getEndOffset(int streamId) {
        return endOffsets.getOrDefault(streamId, 0L);
    }

    /** Returns the segment for the next rows, after applying the bounds of segments and dictionaries. */
    Segment openSegment(SegmentKind kind, int streamId, long logTime) throws IOException {
        Segment segment = findLastSegment(kind, streamId);
        if (segment == null || segment.isSealed()) {
            segment = addSegment(kind, streamId, logTime);
        } else if (getWriter(segment).getPageIndex() >= context.options().maxSegmentPages()) {
            sealSegment(segment);
            segment = addSegment(kind, streamId, logTime);
        }
        if (hasChecksums()
                && extendedSegmentIds.add(segment.id())
                && segment.extents().isNextDue(segment.file().pageCount())) {
            segment = segment.withExtents(
                    segment.extents().startNext(getWriter(segment).endBlock()));
        }
        if (kind == SegmentKind.EVENTS && !getDictionary(segment.dictionaryId()).isFull()) {
            Dictionary dictionary = loadDictionary(segment.dictionaryId());
            context.dictionaries().evictExpiringTexts();
            if (dictionary.hasMaximumSize() || context.dictionaries().exceedsBound()) {
                dictionary.markFull();
                putDictionary(getDictionary(segment.dictionaryId())
                        .withFullBlockNumber(
                                segment.firstBlockNumber() + getWriter(segment).getPageIndex()));
            }
        }
        return segment;
    }

    /** Replaces a segment whose rows have been added through {@link #getWriter}. */
    void updateSegment(Segment segment) {
        putSegment(segment);
        if (segment.kind() == SegmentKind.EVENTS) {
            endOffsets.put(segment.streamId(), segment.endOffset());
        }
    }

    BlockWriter getWriter(Segment segment) {
        return writersBySegment.computeIfAbsent(
                segment.id(), _ -> new BlockWriter(context.directory(), segment.file(), pacer));
    }

    /** Returns a dictionary that is not retired. It is read from its files unless it is in memory. */
    Dictionary loadDictionary(long id) throws IOException {
        Dictionary resident = context.dictionaries().findDictionary(id);
        if (resident != null) {
            return resident;
        }
        DictionaryState state = getDictionary(id);
        KeyLists lists = new KeyLists(context, state, segments.values());
        return context.dictionaries()
                .loadDictionary(state, lists::loadHeads, context.saltSource().nextLong(), pacer);
    }

    void sealSegment(Segment segment) throws IOException {
        finishSegment(segment, true);
    }

    /** Seals the dictionary and its open segment, and releases its memory. */
    void retireDictionary(long id) throws IOException {
        for (Segment segment : List.copyOf(segments.values())) {
            if (segment.dictionaryId() == id && !segment.isSealed()) {
                sealSegment(segment);
            }
        }
        Dictionary resident = context.dictionaries().findDictionary(id);
        DictionaryFiles files = context.dictionaryFiles();
        boolean isExpiring = getDictionary(id).phase() == DictionaryState.Phase.EXPIRING;
        putDictionary(
                resident == null
                        ? files.retireDictionary(getDictionary(id), pacer)
                        : files.appendTexts(getDictionary(id), resident, true, pacer));
        context.dictionaries().retireDictionary(id, isExpiring);
    }

    /** Removes segments, and the dictionaries that only they use. */
    void dropSegments(Predicate<Segment> shouldDrop) {
        for (Segment segment : List.copyOf(segments.values())) {
            if (shouldDrop.test(segment)) {
                segments.remove(segment.id());
                dictionaries.computeIfPresent(
                        segment.dictionaryId(),
                        (_, state) -> state.isRetired() ? state : state.withPhase(DictionaryState.Phase.EXPIRING));
            }
        }
        dropUnusedDictionaries();
    }

    /** Retires the dictionary of each changed segment, so that no later segment keeps its expired texts. */
    void replaceSegments(UnaryOperator<Segment> replacement) throws IOException {
        Set<Long> dictionaryIds = new TreeSet<>();
        for (Segment segment : List.copyOf(segments.values())) {
            Segment next = replacement.apply(segment);
            if (!next.equals(segment)) {
                putSegment(next);
                dictionaryIds.add(segment.dictionaryId());
            }
        }
        for (long id : dictionaryIds) {
            if (id != Segment.NO_DICTIONARY && !getDictionary(id).isRetired()) {
                retireDictionary(id);
            }
        }
        dropUnusedDictionaries();
    }

    /** Has no effect if the dictionary has been dropped. */
    void replaceDictionary(DictionaryState next) {
        dictionaries.replace(next.getId(), next);
    }

    private void dropUnusedDictionaries() {
        dictionaries
                .keySet()
                .retainAll(segments.values().stream().map(Segment::dictionaryId).collect(Collectors.toSet()));
        context.dictionaries().retainDictionaries(dictionaries::containsKey);
    }

    /** Syncs every file that has changed. */
    SegmentState finishFiles() throws IOException {
        if (context.options().isMemoryShort().getAsBoolean()) {
            evictDictionaries();
            context.dictionaries().evictExpiringTexts();
        }
        for (Segment segment : List.copyOf(segments.values())) {
            // One without new rows can have the rest of a spare file.
            if (!segment.isSealed()) {
                finishSegment(segment, false);
            }
        }
        for (DictionaryState state : List.copyOf(dictionaries.values())) {
            Dictionary resident = context.dictionaries().findDictionary(state.getId());
            if (resident != null) {
                putDictionary(
                        saveHeadsIfDue(context.dictionaryFiles().appendTexts(state, resident, false, pacer), resident));
            }
        }
        return toState();
    }

    SegmentState toState() {
        return new SegmentState(
                nextFileId,
                List.copyOf(segments.values()),
                List.copyOf(dictionaries.values()),
                endOffsets,
                completeness);
    }

    @Override
    public void close() throws IOException {
        IOException firstFailure = null;
        for (BlockWriter writer : writersBySegment.values()) {
            try {
                writer.close();
            } catch (IOException failure) {
                firstFailure = firstFailure == null ? failure : firstFailure;
            }
        }
        writersBySegment.clear();
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    private Segment addSegment(SegmentKind kind, int streamId, long logTime) throws IOException {
        long dictionaryId = Segment.NO_DICTIONARY;
        int firstBlockNumber = 0;
        Segment last = findLastSegment(kind, streamId);
        if (kind == SegmentKind.EVENTS) {
            if (last != null
                    && !last.isRewritten()
                    && getDictionary(last.dictionaryId()).canContinue()
                    && last.getEndBlockNumber() < MAX_BLOCK_NUMBER) {
                dictionaryId = last.dictionaryId();
                firstBlockNumber = last.getEndBlockNumber();
            } else {
                dictionaryId = startDictionary(streamId);
            }
        }
        long offset = kind == SegmentKind.EVENTS ? getEndOffset(streamId) : 0;
        BlockFile file = BlockFile.createEmpty(
                Segment.FILE_PREFIX, nextFileId++, context.saltSource().nextLong());
        if (last != null) {
            context.spareFiles()
                    .supplyGrowingFile(
                            context.directory().resolve(file.getName()),
                            last.file().getCommittedBytes());
        }
        Segment segment = new Segment(
                file,
                kind,
                streamId,
                false,
                0,
                0,
                logTime,
                logTime,
                offset,
                offset,
                dictionaryId,
                firstBlockNumber,
                0,
                Extents.NONE);
        putSegment(segment);
        return segment;
    }

    private long startDictionary(int streamId) throws IOException {
        for (DictionaryState state : List.copyOf(dictionaries.values())) {
            if (state.streamId() == streamId && !state.isRetired()) {
                retireDictionary(state.getId());
            }
        }
        evictDictionaries();
        putDictionary(DictionaryState.createEmpty(
                streamId, nextFileId, context.saltSource().nextLong()));
        return nextFileId++;
    }

    private void evictDictionaries() throws IOException {
        for (long id = context.dictionaries().findIdToEvict();
                id >= 0;
                id = context.dictionaries().findIdToEvict()) {
            retireDictionary(id);
        }
    }

    private DictionaryState saveHeadsIfDue(DictionaryState state, Dictionary dictionary) throws IOException {
        Segment last = findLastSegment(SegmentKind.EVENTS, state.streamId());
        int blockNumber =
                last == null ? 0 : last.firstBlockNumber() + last.file().pageCount();
        long duePages = Math.max(
                MIN_PAGES_BETWEEN_HEADS, (long) state.entryCount() * SEGMENT_BYTES_PER_HEAD / DirectFiles.BLOCK_BYTES);
        if (blockNumber - state.headsBlockNumber() < duePages) {
            return state;
        }
        BlockFile file = DictionaryState.createHeadsFile(
                nextFileId++, context.saltSource().nextLong());
        return state.withHeads(context.dictionaryFiles().writeHeads(dictionary, file, pacer), blockNumber);
    }

    private void finishSegment(Segment segment, boolean shouldSeal) throws IOException {
        try (BlockWriter writer = getWriter(segment)) {
            writersBySegment.remove(segment.id());
            putSegment(segment.withFile(writer.finishFile(shouldSeal), shouldSeal));
        }
    }

    private @Nullable Segment findLastSegment(SegmentKind kind, int streamId) {
        for (Segment segment : segments.descendingMap().values()) {
            if (segment.kind() == kind && segment.streamId() == streamId) {
                return segment;
            }
        }
        return null;
    }

    private DictionaryState getDictionary(long id) {
        return Objects.requireNonNull(dictionaries.get(id));
    }

    private void putSegment(Segment segment) {
        segments.put(segment.id(), segment);
    }

    private void putDictionary(DictionaryState state) {
        dictionaries.put(state.getId(), state);
    }
}
