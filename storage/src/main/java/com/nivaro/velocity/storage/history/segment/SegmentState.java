package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments and dictionaries of a partition, by rising id, as the manifest stores them. Immutable.
 *
 * @param nextFileId exceeds the id of every file that has been committed
 * @param endOffsets the log offset after each stream's newest event, even if its segment has been dropped
 */
public record SegmentState(
        long nextFileId,
        List<Segment> segments,
        List<DictionaryState> dictionaries,
        Map<Integer, Long> endOffsets,
        Completeness completeness) {
    public static final SegmentState EMPTY =
            new SegmentState(1, List.of(), List.of(), Map.of(), Completeness.UNCHECKED);

    private static final int VERSION = 1;

    /** From feature level 4, with the {@link Completeness} and the {@link Extents}. */
    private static final int CHECKSUM_VERSION = 2;

    public SegmentState {
        segments = List.copyOf(segments);
        dictionaries = List.copyOf(dictionaries);
        endOffsets = Collections.unmodifiableMap(new TreeMap<>(endOffsets));
    }

    /** Throws {@link MalformedDataException} for invalid bytes. */
    public static SegmentState read(ByteReader reader) {
        int version = reader.readByte();
        if (version != VERSION && version != CHECKSUM_VERSION) {
            throw new MalformedDataException("the segments have format version=%s, but this release reads %s to %s"
                    .formatted(version, VERSION, CHECKSUM_VERSION));
        }
        Completeness completeness = version == VERSION ? Completeness.UNCHECKED : reader.readEnum(Completeness.class);
        long nextFileId = reader.readCounter();
        List<Segment> segments = reader.readList(_ -> Segment.read(reader, completeness != Completeness.UNCHECKED));
        List<DictionaryState> dictionaries = reader.readList(DictionaryState::read);
        Map<Integer, Long> endOffsets = new HashMap<>();
        for (int count = reader.readCount(); count > 0; count--) {
            endOffsets.put(reader.readVarInt(), reader.readVarLong());
        }
        SegmentState state = new SegmentState(nextFileId, segments, dictionaries, endOffsets, completeness);
        state.requireConsistency();
        return state;
    }

    public void write(ByteWriter writer) {
        if (hasChecksums()) {
            writer.writeByte(CHECKSUM_VERSION).writeEnum(completeness);
        } else {
            writer.writeByte(VERSION);
        }
        writer.writeVarLong(nextFileId)
                .writeList(segments, (segment, _) -> segment.write(writer, hasChecksums()))
                .writeList(dictionaries, DictionaryState::write)
                .writeVarLong(endOffsets.size());
        endOffsets.forEach((streamId, offset) -> writer.writeVarLong(streamId).writeVarLong(offset));
    }

    public boolean hasChecksums() {
        return completeness != Completeness.UNCHECKED;
    }

    /**
     * Returns this state, in which later appends have checksums.
     *
     * @param logIndex that of the checkpoint that the records are from, or -1 if there is none
     */
    public SegmentState startChecksums(long logIndex) {
        if (hasChecksums()) {
            return this;
        }
        List<Segment> described = segments.stream()
                .map(segment -> segment.withExtents(Extents.createUnchecked(Math.max(0, logIndex))))
                .toList();
        return new SegmentState(
                nextFileId,
                described,
                dictionaries,
                endOffsets,
                logIndex < 0 ? Completeness.PROVEN : Completeness.CHECKSUMMED);
    }

    /** Returns this state, which has checksums, as that of a store that also has records of {@code source}. */
    public SegmentState limitCompleteness(SegmentState source) {
        return source.completeness == Completeness.PROVEN
                ? this
                : new SegmentState(nextFileId, segments, dictionaries, endOffsets, Completeness.CHECKSUMMED);
    }

    /** Returns this state, which has checksums, as that of a store with every record of its log. */
    SegmentState markProven() {
        return new SegmentState(nextFileId, segments, dictionaries, endOffsets, Completeness.PROVEN);
    }

    public @Nullable Segment findSegment(long id) {
        return findById(segments, Segment::id, id);
    }

    public boolean isLive(long address) {
        Segment segment = findSegment(BlockAddress.getSegmentId(address));
        return segment != null && BlockAddress.getPageIndex(address) < segment.pageCount();
    }

    /** Returns whether the segment of {@code address} has been dropped. That is false for a segment of a later state. */
    public boolean isDropped(long address) {
        long id = BlockAddress.getSegmentId(address);
        return id < nextFileId && findSegment(id) == null;
    }

    /** Returns the committed length of each file by its name. The file of an open segment or dictionary may be longer. */
    public Map<String, Long> listFiles() {
        Map<String, Long> lengths = new TreeMap<>();
        listBlockFiles().forEach(file -> lengths.put(file.getName(), file.getCommittedBytes()));
        return lengths;
    }

    /** Returns a hash of each file's committed content by its name. */
    public Map<String, Long> listContentHashes() {
        return listBlockFiles().stream().collect(Collectors.toMap(BlockFile::getName, BlockFile::contentHash));
    }

    /** Seals the segments with {@code fileNames}, without writing to them. An incomplete block stays in the manifest. */
    public SegmentState sealFiles(Set<String> fileNames) {
        List<Segment> sealed = segments.stream()
                .map(segment -> segment.withFile(
                        segment.file(),
                        segment.isSealed() || fileNames.contains(segment.file().getName())))
                .toList();
        return new SegmentState(nextFileId, sealed, dictionaries, endOffsets, completeness);
    }

    /** Returns this state without the spilled deltas, which only its own checkpoint can find. */
    public SegmentState dropOutbox() {
        List<Segment> kept = segments.stream()
                .filter(segment -> segment.kind() != SegmentKind.OUTBOX)
                .toList();
        return new SegmentState(nextFileId, kept, dictionaries, endOffsets, completeness);
    }

    /** Returns this state with the end offsets of {@code other}, which has at least the same events. */
    public SegmentState withEndOffsets(SegmentState other) {
        return new SegmentState(nextFileId, segments, dictionaries, other.endOffsets, completeness);
    }

    /** Returns this state without the events of each stream from the first segment whose file fails {@code isPresent}. */
    public SegmentState dropNewestEvents(Predicate<String> isPresent) {
        Map<Integer, Long> keptEndOffsets = new HashMap<>(endOffsets);
        Set<Integer> cutStreamIds = new HashSet<>();
        Set<Long> cutDictionaryIds = new HashSet<>();
        List<Segment> keptSegments = new ArrayList<>();
        for (Segment segment : segments) {
            boolean isMissing = segment.file().pageCount() > 0
                    && !isPresent.test(segment.file().getName());
            if (segment.kind() == SegmentKind.EVENTS && isMissing && cutStreamIds.add(segment.streamId())) {
                keptEndOffsets.put(segment.streamId(), segment.startOffset());
            }
            if (segment.kind() == SegmentKind.EVENTS && cutStreamIds.contains(segment.streamId())) {
                cutDictionaryIds.add(segment.dictionaryId());
            } else {
                keptSegments.add(segment);
            }
        }
        Set<Long> usedIds = keptSegments.stream().map(Segment::dictionaryId).collect(Collectors.toSet());
        List<DictionaryState> keptDictionaries = dictionaries.stream()
                .filter(dictionary -> usedIds.contains(dictionary.getId()))
                .map(dictionary ->
                        cutDictionaryIds.contains(dictionary.getId()) ? dictionary.withoutHeads() : dictionary)
                .toList();
        return new SegmentState(nextFileId, keptSegments, keptDictionaries, keptEndOffsets, completeness);
    }

    List<BlockFile> listBlockFiles() {
        return Stream.concat(
                        segments.stream().map(Segment::file),
                        dictionaries.stream().flatMap(dictionary -> Stream.of(dictionary.texts(), dictionary.heads())))
                .filter(file -> file.pageCount() > 0)
                .toList();
    }

    public @Nullable DictionaryState findDictionary(long id) {
        return findById(dictionaries, DictionaryState::getId, id);
    }

    private void requireConsistency() {
        long previousId = Segment.NO_DICTIONARY;
        for (Segment segment : segments) {
            boolean hasDictionary = findDictionary(segment.dictionaryId()) != null;
            boolean hasInlineTexts = segment.isRewritten() && segment.dictionaryId() == Segment.NO_DICTIONARY;
            if (segment.id() <= previousId
                    || segment.id() >= nextFileId
                    || hasDictionary != (segment.kind() == SegmentKind.EVENTS && !hasInlineTexts)
                    || (segment.isRewritten() && !segment.isSealed())
                    || (segment.linkedPageCount() > 0
                            && (!segment.isRewritten() || (segment.kind() == SegmentKind.EVENTS && !hasDictionary)))
                    || segment.file().pageCount() >= 1 << BlockAddress.PAGE_BITS
                    || segment.getEndBlockNumber() < 0
                    || hasChecksums() == segment.extents().list().isEmpty()) {
                throw new MalformedDataException(
                        "the segment with id=%s has an invalid id, size, dictionary or list of extents"
                                .formatted(segment.id()));
            }
            previousId = segment.id();
        }
    }

    private static <T> @Nullable T findById(List<T> elements, ToLongFunction<T> getId, long id) {
        int low = 0;
        int high = elements.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            long middleId = getId.applyAsLong(elements.get(middle));
            if (middleId == id) {
                return elements.get(middle);
            } else if (middleId < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return null;
    }
}
