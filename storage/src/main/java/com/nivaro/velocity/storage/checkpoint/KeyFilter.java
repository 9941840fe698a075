package com.nivaro.velocity.storage.checkpoint;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Proves most absent keys absent without a call to RocksDB. It is a sequence of Bloom filters of growing capacity, and
 * only the last receives keys, so its cost does not depend on how RocksDB arranges its files. See {@code
 * journal/record-store.md}. One thread may add while others query.
 */
final class KeyFilter implements AutoCloseable {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    /** 21 bits per key. A false positive can cost a disk read, so all stages together must stay near 0.1%. */
    private static final int KEYS_PER_LINE = 24;

    private static final long MIN_STAGE_KEY_COUNT = 1 << 16;
    private static final long SMALL_STAGE_KEY_COUNT = 1 << 22;
    private static final int MAX_LOG_COUNT = 256;

    private final Path directory;
    private final Pacer pacer;
    private final LongSupplier limitBytes;
    private volatile BloomFilter[] filters = {};

    /** Keeps the compiler from removing loads that only fill the cache. Races on it are harmless. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** At {@code limitBytes} the last stage takes all further keys, and more absent keys then cost a lookup. */
    KeyFilter(Path directory, Pacer pacer, LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
        this.directory = directory;
        this.pacer = pacer;
    }

    static long hashKey(byte[] key) {
        return HASHER.hashBytesToLong(key);
    }

    void loadStages(List<FilterStage> stages) throws IOException {
        for (FilterStage stage : stages) {
            int stageIndex = filters.length;
            BloomFilter filter = appendFilter(stage.lineCount());
            if (stage.imageSequence() != 0) {
                readImage(directory.resolve(stage.getImageName(stageIndex)), filter.getBits());
            }
            for (long sequence : stage.logSequences()) {
                ChunkFile.readChunks(directory.resolve(FilterStage.getLogName(sequence)), chunk -> {
                    long[] hashes = new long[chunk.length / Long.BYTES];
                    wrapLittleEndian(chunk).asLongBuffer().get(hashes);
                    filter.addHashes(hashes);
                });
            }
        }
    }

    /** Returns for each key whether it may have been added. The first pass only overlaps the cache misses. */
    boolean[] queryKeys(List<byte[]> keys) {
        long[] hashes = new long[keys.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = hashKey(keys.get(i));
        }
        BloomFilter[] stages = filters;
        long sink = 0;
        for (BloomFilter filter : stages) {
            for (long hash : hashes) {
                sink += filter.loadLine(hash);
            }
        }
        prefetchSink = sink;
        boolean[] matches = new boolean[hashes.length];
        for (BloomFilter filter : stages) {
            for (int i = 0; i < hashes.length; i++) {
                matches[i] |= filter.mayContain(hashes[i]);
            }
        }
        return matches;
    }

    /**
     * Adds the keys of checkpoint {@code sequence} in memory, writes its files, and returns the stages to commit. If
     * they are never committed, the bits set here only add false positives.
     */
    List<FilterStage> addHashes(List<FilterStage> committedStages, long[] hashes, long sequence) throws IOException {
        List<FilterStage> stages = new ArrayList<>(committedStages);
        long spareLineCount = limitBytes.getAsLong() / BloomFilter.LINE_BYTES
                - stages.stream().mapToLong(FilterStage::lineCount).sum();
        if (stages.isEmpty()
                || (stages.getLast().keyCount() + hashes.length > getCapacity(stages.getLast())
                        && spareLineCount >= stages.getLast().lineCount())) {
            if (!stages.isEmpty() && !stages.getLast().logSequences().isEmpty()) {
                writeImage(stages, stages.getLast().keyCount(), sequence);
            }
            // A failed attempt may have left the next filter in memory already.
            BloomFilter next = filters.length > stages.size()
                    ? filters[stages.size()]
                    : appendFilter(chooseLineCount(stages, hashes.length, spareLineCount));
            int lineCount = (int) (next.getBits().byteSize() / BloomFilter.LINE_BYTES);
            stages.add(new FilterStage(lineCount, 0, 0, 0, List.of()));
        }
        FilterStage stage = stages.getLast();
        filters[stages.size() - 1].addHashes(hashes);
        long keyCount = stage.keyCount() + hashes.length;
        long loggedKeyCount = stage.loggedKeyCount() + hashes.length;
        if (loggedKeyCount * Long.BYTES >= (long) stage.lineCount() * BloomFilter.LINE_BYTES
                || stage.logSequences().size() >= MAX_LOG_COUNT) {
            writeImage(stages, keyCount, sequence);
        } else {
            writeLog(hashes, sequence);
            List<Long> logSequences = new ArrayList<>(stage.logSequences());
            logSequences.add(sequence);
            stages.set(
                    stages.size() - 1,
                    new FilterStage(stage.lineCount(), keyCount, stage.imageSequence(), loggedKeyCount, logSequences));
        }
        return stages;
    }

    @Override
    public void close() {
        for (BloomFilter filter : filters) {
            filter.close();
        }
        filters = new BloomFilter[0];
    }

    private static long getCapacity(FilterStage stage) {
        return (long) stage.lineCount() * KEYS_PER_LINE;
    }

    /** Small filters grow fast, to keep stages few; large ones by half, to keep unused memory low. */
    private static int chooseLineCount(List<FilterStage> stages, int addedKeyCount, long spareLineCount) {
        long totalKeyCount =
                addedKeyCount + stages.stream().mapToLong(FilterStage::keyCount).sum();
        long smallCapacity = Math.clamp(totalKeyCount * 8, MIN_STAGE_KEY_COUNT, SMALL_STAGE_KEY_COUNT);
        long capacity = Math.max(Math.max(smallCapacity, totalKeyCount / 2), addedKeyCount);
        long lineCount = Math.ceilDiv(capacity, KEYS_PER_LINE);
        // The stage that reaches the limit is overfilled later, so it gets all the remaining memory.
        return Math.clamp(2 * lineCount > spareLineCount ? spareLineCount : lineCount, 1, FilterStage.MAX_LINE_COUNT);
    }

    private BloomFilter appendFilter(int lineCount) {
        BloomFilter[] extended = Arrays.copyOf(filters, filters.length + 1);
        var filter = new BloomFilter(lineCount);
        extended[filters.length] = filter;
        filters = extended;
        return filter;
    }

    /** Replaces the last of {@code stages} with one that has a new image and no logs. */
    private void writeImage(List<FilterStage> stages, long keyCount, long sequence) throws IOException {
        int stageIndex = stages.size() - 1;
        var stage = new FilterStage(stages.getLast().lineCount(), keyCount, sequence, 0, List.of());
        MemorySegment bits = filters[stageIndex].getBits();
        writeFile(
                stage.getImageName(stageIndex),
                bits.byteSize(),
                offset -> bits.asSlice(offset, Math.min(Pacer.STEP_BYTES, bits.byteSize() - offset))
                        .toArray(JAVA_BYTE));
        stages.set(stageIndex, stage);
    }

    private void writeLog(long[] hashes, long sequence) throws IOException {
        long byteCount = (long) hashes.length * Long.BYTES;
        writeFile(FilterStage.getLogName(sequence), byteCount, offset -> {
            byte[] chunk = new byte[(int) Math.min(Pacer.STEP_BYTES, byteCount - offset)];
            wrapLittleEndian(chunk).asLongBuffer().put(hashes, (int) (offset / Long.BYTES), chunk.length / Long.BYTES);
            return chunk;
        });
    }

    private void writeFile(String name, long byteCount, LongFunction<byte[]> chunkAtOffset) throws IOException {
        Iterable<byte[]> chunks =
                () -> LongStream.iterate(0, offset -> offset < byteCount, offset -> offset + Pacer.STEP_BYTES)
                        .mapToObj(chunkAtOffset)
                        .iterator();
        ChunkFile.writeChunks(directory.resolve(name), chunks, pacer);
    }

    private static void readImage(Path path, MemorySegment bits) throws IOException {
        long[] byteCount = {0};
        ChunkFile.readChunks(path, chunk -> {
            if (byteCount[0] + chunk.length <= bits.byteSize()) {
                MemorySegment.copy(chunk, 0, bits, JAVA_BYTE, byteCount[0], chunk.length);
            }
            byteCount[0] += chunk.length;
        });
        if (byteCount[0] != bits.byteSize()) {
            throw new DamagedStoreException(
                    "%s has %s bytes, expected %s".formatted(path, byteCount[0], bits.byteSize()));
        }
    }

    private static ByteBuffer wrapLittleEndian(byte[] chunk) {
        return ByteBuffer.wrap(chunk).order(ByteOrder.LITTLE_ENDIAN);
    }
}
