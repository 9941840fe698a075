package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import com.nivaro.velocity.storage.history.segment.SegmentPurger;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import com.nivaro.velocity.storage.history.segment.SegmentStore;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One pass that removes erased keys from all segments and dictionaries, a file per step ({@code journal/design/erasure.md}).
 * No record of those keys may be appended meanwhile. The pass is not stored: after a start a new one finds that the files
 * of the completed steps need no rewrite. One thread prepares steps at a time, and applies each before the next.
 */
final class PurgePass {
    private final HistoryStore store;
    private final SegmentStore segments;
    private final HistoryResources resources;
    private final SuccessorFiles successors;
    private final Tombstones tombstones;

    /** The segments of {@link #purger}. Those without a dictionary are first, and of those the ones of key state. */
    private final Queue<Long> segmentIds = new ArrayDeque<>();

    /** The dictionaries that are not purged. If {@link #hasDictionary}, the first is that of {@link #purger}. */
    private final Queue<Long> dictionaryIds = new ArrayDeque<>();

    private final Set<Long> outboxSegmentIds = new HashSet<>();
    private @Nullable SegmentPurger purger;
    private boolean hasDictionary;
    private boolean hasStarted;

    private interface Change {
        void applyChange(HistoryUpdate.Committer committer) throws IOException;
    }

    private interface Preparation {
        Change prepareChange(BlockFile target) throws IOException;
    }

    PurgePass(
            HistoryStore store,
            SegmentStore segments,
            HistoryResources resources,
            SuccessorFiles successors,
            Tombstones tombstones) {
        this.store = store;
        this.segments = segments;
        this.resources = resources;
        this.successors = successors;
        this.tombstones = tombstones;
    }

    /** Returns whether {@link KeyStateCompaction} could move an erased record to a segment that this pass does not visit. */
    boolean blocksCompaction() {
        Segment next = segmentIds.isEmpty() ? null : segments.getState().findSegment(segmentIds.element());
        return !hasStarted || (!segmentIds.isEmpty() && (next == null || next.kind() == SegmentKind.KEY_STATE));
    }

    /** Returns whether {@link EventCompaction} could take a segment from a dictionary that this pass has yet to visit. */
    boolean blocksExpiry() {
        return !hasStarted || !segmentIds.isEmpty() || !dictionaryIds.isEmpty();
    }

    /** Spilled deltas are not rewritten. Their segments are dropped once the later deltas in them have been trimmed too. */
    boolean isComplete() {
        return hasStarted
                && segmentIds.isEmpty()
                && dictionaryIds.isEmpty()
                && outboxSegmentIds.stream().allMatch(id -> segments.getState().findSegment(id) == null);
    }

    /** Returns null if no step is left. */
    @Nullable
    HistoryUpdate prepareStep() throws IOException {
        if (!hasStarted) {
            return new Step(null, this::startPass);
        }
        SegmentState state = segments.getState();
        if (!segmentIds.isEmpty()) {
            Segment source = state.findSegment(segmentIds.element());
            return source == null
                    ? new Step(null, _ -> segmentIds.remove())
                    : prepareUnlessDropped(source.file(), target -> purgeSegment(source, target));
        }
        if (dictionaryIds.isEmpty()) {
            return null;
        }
        DictionaryState dictionary = state.findDictionary(dictionaryIds.element());
        return dictionary == null
                ? new Step(null, _ -> endDictionary())
                : prepareUnlessDropped(
                        dictionary.texts(),
                        target -> hasDictionary ? purgeDictionary(dictionary, target) : beginDictionary(dictionary));
    }

    private void startPass(HistoryUpdate.Committer committer) throws IOException {
        store.commitSegments(
                segments.prepareSeal(segment -> segment.kind() != SegmentKind.EVENTS, resources.appendPacer),
                committer);
        SegmentState state = segments.getState();
        purger = segments.openPurger(tombstones, null, resources.mergePacer, store::isClosed);
        state.segments().stream()
                .filter(segment -> state.findDictionary(segment.dictionaryId()) == null)
                .sorted(Comparator.comparing(segment -> segment.kind() != SegmentKind.KEY_STATE))
                .forEach(segment ->
                        (segment.kind() == SegmentKind.OUTBOX ? outboxSegmentIds : segmentIds).add(segment.id()));
        state.dictionaries().forEach(dictionary -> dictionaryIds.add(dictionary.getId()));
        hasStarted = true;
    }

    /** A file that a checkpoint has dropped meanwhile may have any content, which is not damage. */
    private HistoryUpdate prepareUnlessDropped(BlockFile source, Preparation preparation) throws IOException {
        BlockFile target = successors.reserveFile(source);
        try {
            return new Step(target, preparation.prepareChange(target));
        } catch (IOException | RuntimeException failure) {
            successors.releaseFile(target);
            SegmentState state = segments.getState();
            if (failure instanceof DamagedStoreException
                    && state.findSegment(source.id()) == null
                    && state.findDictionary(source.id()) == null) {
                return new Step(null, _ -> {});
            }
            // No state has changed, and a purge resumes at every start, so a defect must not halt the node.
            throw failure instanceof IOException cause ? cause : new IOException(failure);
        }
    }

    private Change purgeSegment(Segment source, BlockFile target) throws IOException {
        Segment result = Objects.requireNonNull(purger).purgeSegment(source, target);
        return committer -> {
            // The step is repeated if a checkpoint has marked the source meanwhile.
            if (source.equals(segments.getState().findSegment(source.id()))) {
                if (!result.equals(source)) {
                    store.replaceSegment(source, result, committer);
                }
                segmentIds.remove();
            }
        };
    }

    private Change beginDictionary(DictionaryState dictionary) throws IOException {
        SegmentPurger opened = segments.openPurger(tombstones, dictionary, resources.mergePacer, store::isClosed);
        if (!opened.mayHaveErasedKey()) {
            return _ -> endDictionary();
        }
        if (!dictionary.isRetired()) {
            return committer -> store.commitSegments(
                    segments.prepareRetirement(dictionary.getId(), resources.appendPacer), committer);
        }
        return _ -> {
            purger = opened;
            hasDictionary = true;
            segments.getState().segments().stream()
                    .filter(segment -> segment.dictionaryId() == dictionary.getId())
                    .forEach(segment -> segmentIds.add(segment.id()));
        };
    }

    private Change purgeDictionary(DictionaryState dictionary, BlockFile target) throws IOException {
        DictionaryState result = Objects.requireNonNull(purger).purgeDictionary(target);
        return committer -> {
            if (!result.texts().equals(dictionary.texts())) {
                store.commitSegments(segments.prepareDictionary(result), committer);
            }
            endDictionary();
        };
    }

    private void endDictionary() {
        dictionaryIds.remove();
        hasDictionary = false;
    }

    private final class Step implements HistoryUpdate {
        private final @Nullable BlockFile target;
        private final Change change;

        Step(@Nullable BlockFile target, Change change) {
            this.target = target;
            this.change = change;
        }

        @Override
        public void applyUpdate(Committer committer) throws IOException {
            change.applyChange(committer);
        }

        @Override
        public void close() {
            if (target != null) {
                successors.releaseFile(target);
            }
        }
    }
}
