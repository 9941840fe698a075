package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.HdrHistogram.WriterReaderPhaser;
import org.jspecify.annotations.Nullable;

/**
 * The index of one partition. A change is prepared, applied to the latest state, committed by the caller in its
 * manifest, published and closed. The index deletes no file: see {@link #listFilesInUse}. Thread-safe; queries and
 * lookups never wait for a change.
 */
public final class RunIndex implements AutoCloseable {
    public static final long DEFAULT_STEP_ENTRY_COUNT = 1 << 25;

    public static final long NO_ADDRESS = -1;

    /** Of a slice's main file, with its filter. */
    private static final double TYPICAL_ENTRY_BYTES = 8.4;

    private final Path directory;
    private final Fingerprinter fingerprinter;
    private final FilterCache filterCache;
    private final SpareFiles spareFiles;
    private final MergePolicy mergePolicy;
    private final SliceRegistry registry;
    private final WriterReaderPhaser queryPhaser = new WriterReaderPhaser();
    private volatile IndexView view;
    private volatile boolean isClosed;

    private RunIndex(
            Path directory,
            Fingerprinter fingerprinter,
            FilterCache filterCache,
            SpareFiles spareFiles,
            RandomGenerator random,
            MergePolicy mergePolicy) {
        this.directory = directory;
        this.fingerprinter = fingerprinter;
        this.filterCache = filterCache;
        this.spareFiles = spareFiles;
        this.mergePolicy = mergePolicy;
        registry = new SliceRegistry(random);
        view = new IndexView(IndexState.createEmpty(fingerprinter), registry);
    }

    /**
     * Opens the files of {@code state}, but reads none.
     *
     * @param random the source of file names and salts, which must not repeat after a restart
     * @param stepEntryCount the number of entries that one step of a merge writes
     * @throws DamagedStoreException if a file is missing or too short
     */
    public static RunIndex open(
            Path directory,
            IndexState state,
            FilterCache filterCache,
            SpareFiles spareFiles,
            RandomGenerator random,
            long stepEntryCount)
            throws IOException {
        return open(directory, state, filterCache, spareFiles, random, new MergePolicy(stepEntryCount));
    }

    static RunIndex open(
            Path directory,
            IndexState state,
            FilterCache filterCache,
            SpareFiles spareFiles,
            RandomGenerator random,
            MergePolicy mergePolicy)
            throws IOException {
        var index = new RunIndex(directory, state.fingerprinter(), filterCache, spareFiles, random, mergePolicy);
        List<OpenSlice> slices = new ArrayList<>();
        try {
            for (Slice slice : state.streamSlices().toList()) {
                slices.add(index.openSlice(slice));
            }
            index.publish(state);
        } finally {
            slices.forEach(index.registry::releaseSlice);
        }
        return index;
    }

    /**
     * Reads every page of the files of {@code state} whose names satisfy {@code isSelected}.
     *
     * @throws DamagedStoreException if one is missing or damaged
     */
    public static void verifyFiles(Path directory, IndexState state, Predicate<String> isSelected, Pacer pacer)
            throws IOException {
        IndexVerifier.verifyFiles(directory, state, isSelected, pacer);
    }

    /** Returns the published state. */
    public IndexState getState() {
        return view.state;
    }

    /** Writes the keys of {@code builder} as the newest run. The builder keeps them, so a failed call can be repeated. */
    public IndexChange prepareRun(RunBuilder builder, Pacer pacer) throws IOException {
        if (builder.getEntryCount() == 0) {
            return new IndexChange(state -> state, registry, null);
        }
        requireFingerprinter(builder.getFingerprinter());
        long salt = registry.reserveSalt();
        try {
            supplyFile(salt, builder.getEntryCount());
            Run run = builder.writeRun(directory, salt, pacer);
            return createChange(
                    state -> state.withRuns(
                            Stream.concat(state.runs().stream(), Stream.of(run)).toList()),
                    run.slices().getFirst(),
                    pacer);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(directory, failure);
        } finally {
            registry.releaseSalt(salt);
        }
    }

    /**
     * Writes the next merge step of the published state, which has at most about 32 million entries. Returns null if
     * none is due, or once {@code isCancelled} holds. The change must be published or closed before the next call.
     *
     * @param isDeleted whether the deletion of a block address's segment is committed
     */
    public @Nullable IndexChange prepareMerge(LongPredicate isDeleted, Pacer pacer, BooleanSupplier isCancelled)
            throws IOException {
        long salt = registry.reserveSalt();
        try (IndexLookup pin = openLookup()) {
            MergeStep step = mergePolicy.chooseStep(pin.getState(), salt, isDeleted, filterCache.lacksMemory());
            if (step == null) {
                return null;
            }
            Slice slice;
            try (var writer = new SliceWriter(step.createTarget(directory, salt), new SliceWriter.Buffers(), pacer)) {
                supplyFile(salt, step.estimateEntryCount());
                if (!step.copyEntries(directory, writer, isDeleted, pacer, isCancelled)) {
                    return null;
                }
                slice = writer.finishSlice();
            } catch (IOException failure) {
                throw IoErrorKind.translateFailure(directory, failure);
            }
            return createChange(state -> step.applyTo(state, slice), slice, pacer);
        } finally {
            registry.releaseSalt(salt);
        }
    }

    /** Returns the number of entries that the next due merge has yet to write. */
    public long countMergeBacklog(LongPredicate isDeleted) {
        MergeStep step = mergePolicy.chooseStep(getState(), 0, isDeleted, filterCache.lacksMemory());
        return step == null ? 0 : step.countRemainingEntries();
    }

    /** Makes a committed state visible. Each of its files must be published already, or be in an open change. */
    public synchronized void publish(IndexState state) {
        requireFingerprinter(state.fingerprinter());
        if (isClosed) {
            return;
        }
        IndexView previous = view;
        view = new IndexView(state, registry);
        releaseView(previous, view.listFilters());
    }

    /**
     * Returns the names that the published state, open lookups, running prepares and open changes use. Another file
     * whose name starts with {@code index-} may be deleted, if it existed before this call and no manifest lists it.
     */
    public Set<String> listFilesInUse() {
        return registry.listFileNames();
    }

    /**
     * Sets {@code matches[i]} to false if the i-th key of {@code query} is certainly absent, and otherwise to true. Does
     * no I/O, takes no lock and allocates nothing.
     */
    public void queryFilters(FilterQuery query, boolean[] matches) {
        requireFingerprinter(query.getFingerprinter());
        long phase = queryPhaser.writerCriticalSectionEnter();
        try {
            query.queryRuns(view.runs, matches);
        } finally {
            queryPhaser.writerCriticalSectionExit(phase);
        }
        query.reportSampleIfDue(filterCache.probeShare);
    }

    /** Pins the published state for a batch of lookups. Fails after {@link #close}. */
    public IndexLookup openLookup() throws ClosedChannelException {
        while (!isClosed) {
            IndexView current = view;
            if (current.tryAcquire()) {
                return new IndexLookup(current);
            }
        }
        throw new ClosedChannelException();
    }

    /** Returns the damage that {@link FilterCache#rebalance} has found in a published file, if any. */
    public @Nullable IOException getFilterFailure() {
        return view.listFilters().stream()
                .map(SliceFilter::getDamage)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Lets {@link FilterCache#rebalance} read the files again in which it has found damage. */
    public void clearFilterFailures() {
        view.listFilters().forEach(SliceFilter::clearDamage);
    }

    /** Frees the filters, and closes each file once no lookup uses it. Later queries remain correct. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            releaseView(view, Set.of());
        }
    }

    private void supplyFile(long salt, long entryCount) throws IOException {
        spareFiles.supplyFile(
                directory.resolve(Slice.getMainFileName(salt)), (long) (entryCount * TYPICAL_ENTRY_BYTES));
    }

    private void releaseView(IndexView previous, Set<SliceFilter> currentFilters) {
        Set<SliceFilter> previousFilters = previous.listFilters();
        List<SliceFilter> removed = previousFilters.stream()
                .filter(filter -> !currentFilters.contains(filter))
                .toList();
        filterCache.replaceFilters(
                removed,
                currentFilters.stream()
                        .filter(filter -> !previousFilters.contains(filter))
                        .toList());
        removed.forEach(SliceFilter::retire);
        previous.release();
    }

    /** Loads the new slice's planes now, because every absent key would read its pages until the next rebalance. */
    private IndexChange createChange(UnaryOperator<IndexState> transition, @Nullable Slice slice, Pacer pacer)
            throws IOException {
        OpenSlice openSlice = slice == null ? null : openSlice(slice);
        var change = new IndexChange(transition, registry, openSlice);
        try {
            if (openSlice != null) {
                openSlice.filter.loadPlanes(filterCache.choosePlaneCount(openSlice.slice), pacer);
            }
            return change;
        } catch (IOException | RuntimeException | Error failure) {
            change.close();
            throw failure;
        }
    }

    private OpenSlice openSlice(Slice slice) throws IOException {
        var openSlice = new OpenSlice(slice, directory, queryPhaser);
        registry.addSlice(openSlice);
        return openSlice;
    }

    private void requireFingerprinter(Fingerprinter other) {
        if (!fingerprinter.equals(other)) {
            throw new IllegalArgumentException("the fingerprinter is not that of the index in " + directory);
        }
    }
}
