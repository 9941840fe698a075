package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** An index with the commit protocol of a store: each state goes through its encoding, and unused files are deleted. */
final class IndexFixture implements AutoCloseable {
    private final SpareFiles spareFiles = new SpareFiles();
    static final Pacer UNLIMITED = new Pacer(Long.MAX_VALUE);

    final Path directory;
    final FilterCache cache;
    final RunBuilder builder = new RunBuilder();
    final Fingerprinter fingerprinter;
    final Set<Long> deletedSegments = ConcurrentHashMap.newKeySet();
    final LongPredicate isDeleted = address -> deletedSegments.contains(address >>> AddressTable.SEGMENT_SHIFT);
    RunIndex index;
    long writtenBytes;

    private final Random random;
    private final MergePolicy policy;

    IndexFixture(Path directory, long seed, FilterCache cache, MergePolicy policy) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.cache = cache;
        this.policy = policy;
        random = new Random(seed);
        fingerprinter = Fingerprinter.createRandom(random, 15);
        index = RunIndex.open(directory, IndexState.createEmpty(fingerprinter), cache, spareFiles, random, policy);
        builder.reset(fingerprinter);
    }

    IndexFixture(Path directory, long budgetBytes) throws IOException {
        this(directory, 1, new FilterCache(budgetBytes), MergePolicy.DEFAULT);
    }

    /** Returns the fingerprint of the test key {@code number}. */
    static long createFingerprint(long number) {
        return Hashing.komihash5_0().hashLongToLong(number) >>> (Long.SIZE - Fingerprinter.BITS);
    }

    static long createAddress(long segmentId, long pageIndex) {
        return segmentId << AddressTable.SEGMENT_SHIFT | pageIndex;
    }

    /** Adds a run of the test keys from {@code firstNumber}, whose addresses are their numbers divided by 128. */
    void addRun(long firstNumber, int count) throws IOException {
        for (long number = firstNumber; number < firstNumber + count; number++) {
            addEntry(createFingerprint(number), Fingerprinter.NO_ID_TIME, number / 128);
        }
        commitRun();
    }

    void addEntry(long fingerprint, long idTime, long address) {
        builder.registerIdTime(idTime);
        builder.addEntry(fingerprint, address);
    }

    void commitRun() throws IOException {
        commitChange(index.prepareRun(builder, UNLIMITED));
        builder.reset(fingerprinter);
    }

    @Nullable
    IndexChange prepareMerge() throws IOException {
        return index.prepareMerge(isDeleted, UNLIMITED, () -> false);
    }

    boolean tryMergeStep() throws IOException {
        IndexChange change = prepareMerge();
        if (change != null) {
            commitChange(change);
        }
        return change != null;
    }

    int mergeAll() throws IOException {
        int stepCount = 0;
        while (tryMergeStep()) {
            stepCount++;
        }
        return stepCount;
    }

    synchronized void commitChange(IndexChange change) throws IOException {
        try (change) {
            commitState(change.applyTo(index.getState()));
        }
    }

    synchronized void commitState(IndexState state) throws IOException {
        var writer = new ByteWriter();
        state.write(writer);
        IndexState decoded = IndexState.read(new ByteReader(writer.toByteArray()));
        assertThat(decoded).isEqualTo(state);
        Map<String, Long> newFiles = decoded.listFiles();
        newFiles.keySet().removeAll(index.getState().listFiles().keySet());
        writtenBytes += newFiles.values().stream().mapToLong(Long::longValue).sum();
        index.publish(decoded);
        deleteUnusedFiles();
    }

    void deleteUnusedFiles() throws IOException {
        List<Path> files = Directories.listChildren(directory);
        Set<String> usedNames = index.listFilesInUse();
        for (Path file : files) {
            if (!usedNames.contains(file.getFileName().toString())) {
                Files.delete(file);
            }
        }
    }

    void reopenIndex() throws IOException {
        index.close();
        index = RunIndex.open(directory, index.getState(), cache, spareFiles, random, policy);
    }

    void loadFilters() throws IOException {
        while (cache.rebalance(UNLIMITED)) {}
    }

    void verifyFiles() throws IOException {
        RunIndex.verifyFiles(directory, index.getState(), _ -> true, UNLIMITED);
    }

    long countStoredBytes() {
        return index.getState().listFiles().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    List<Long> listAddresses(long fingerprint, long idTime) throws IOException {
        try (IndexLookup lookup = index.openLookup()) {
            return listAddresses(lookup.findCandidates(fingerprint, idTime));
        }
    }

    static List<Long> listAddresses(CandidateCursor cursor) throws IOException {
        List<Long> addresses = new ArrayList<>();
        for (long address; (address = cursor.readNextAddress()) != RunIndex.NO_ADDRESS; ) {
            addresses.add(address);
        }
        return addresses;
    }

    boolean mayContain(long fingerprint, long idTime) {
        var query = new FilterQuery();
        query.reset(fingerprinter);
        query.addFingerprint(fingerprint, idTime);
        boolean[] matches = new boolean[1];
        index.queryFilters(query, matches);
        return matches[0];
    }

    /** Returns the mean number of pages that the lookup of an absent key reads. */
    double measureAbsentReads(int keyCount) throws IOException {
        long readCount = 0;
        try (IndexLookup lookup = index.openLookup()) {
            for (int i = 1; i <= keyCount; i++) {
                CandidateCursor cursor = lookup.findCandidates(createFingerprint(-i), Fingerprinter.NO_ID_TIME);
                listAddresses(cursor);
                readCount += cursor.getReadCount();
            }
        }
        return (double) readCount / keyCount;
    }

    @Override
    public void close() {
        index.close();
        builder.close();
    }
}
