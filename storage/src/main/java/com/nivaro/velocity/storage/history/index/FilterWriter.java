package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Builds a filter from ascending fingerprints, and writes each shard once it is complete. Reusable. */
final class FilterWriter {
    private final byte[] page = PageFile.createPage();
    private long[] equations = {};
    private long[] groupWords = {};
    private FilterShape shape = FilterShape.forKeys(1, 1);
    private SplittableRandom random = new SplittableRandom(0);
    private long shardStartSlot;
    private int shardSlotCount;
    private int pageWordCount;

    /** {@code newShape} must have whole groups of planes. */
    void startFilter(FilterShape newShape, long seed) {
        shape = newShape;
        random = new SplittableRandom(seed);
        shardSlotCount = shape.shardWordCount() * Long.SIZE;
        shardStartSlot = 0;
        pageWordCount = 0;
        if (equations.length < shardSlotCount) {
            equations = new long[Integer.highestOneBit(shardSlotCount - 1) << 1];
            groupWords = new long[equations.length / Long.SIZE * FilterShape.GROUP_PLANE_COUNT];
        }
        Arrays.fill(equations, 0, shardSlotCount, 0);
    }

    /** Adds the first {@code count} of {@code fingerprints} by Gaussian elimination. */
    void addFingerprints(long[] fingerprints, int count, long startFingerprint, long scale, PageOutput output)
            throws IOException {
        for (int i = 0; i < count; i++) {
            long startSlot = shape.computeStartSlot((fingerprints[i] - startFingerprint) * scale);
            while (startSlot - shardStartSlot >= shardSlotCount) {
                writeShard(output);
            }
            addEquation((int) (startSlot - shardStartSlot), FilterShape.computeCoefficients(fingerprints[i]));
        }
    }

    void finishFilter(PageOutput output) throws IOException {
        while (shardStartSlot < (long) shape.shardCount() * shardSlotCount) {
            writeShard(output);
        }
        if (pageWordCount > 0) {
            Arrays.fill(page, pageWordCount * Long.BYTES, page.length, (byte) 0);
            output.writePage(page);
        }
        output.flushPages();
    }

    private void addEquation(int startSlot, long startCoefficients) {
        long[] rows = equations;
        int slot = startSlot;
        long coefficients = startCoefficients;
        for (long row = rows[slot]; row != 0; row = rows[slot]) {
            coefficients ^= row;
            if (coefficients == 0) {
                return;
            }
            int shift = Long.numberOfTrailingZeros(coefficients);
            slot += shift;
            coefficients >>>= shift;
        }
        rows[slot] = coefficients;
    }

    private void writeShard(PageOutput output) throws IOException {
        for (int plane = 0; plane < shape.planeCount(); plane += FilterShape.GROUP_PLANE_COUNT) {
            solveGroup();
            for (int i = 0; i < FilterShape.GROUP_PLANE_COUNT * shape.shardWordCount(); i++) {
                LittleEndian.putLong(page, pageWordCount++ * Long.BYTES, groupWords[i]);
                if (pageWordCount == FilterShape.PAGE_WORD_COUNT) {
                    output.writePage(page);
                    pageWordCount = 0;
                }
            }
        }
        Arrays.fill(equations, 0, shardSlotCount, 0);
        shardStartSlot += shardSlotCount;
    }

    /** Back substitution for four planes, whose dependency chains overlap. A slot without an equation is random. */
    private void solveGroup() {
        int wordCount = shape.shardWordCount();
        long window0 = 0;
        long window1 = 0;
        long window2 = 0;
        long window3 = 0;
        for (int word = wordCount - 1; word >= 0; word--) {
            long randomBits = random.nextLong() | 1;
            for (int slot = word * Long.SIZE + Long.SIZE - 1; slot >= word * Long.SIZE; slot--) {
                long equation = equations[slot];
                long coefficients = equation >>> 1;
                randomBits *= 0xD1342543DE82EF95L;
                long freeBits = (randomBits >>> 60) & ((equation & 1) - 1);
                window0 = window0 << 1 | ((Long.bitCount(window0 & coefficients) ^ freeBits) & 1);
                window1 = window1 << 1 | ((Long.bitCount(window1 & coefficients) ^ (freeBits >>> 1)) & 1);
                window2 = window2 << 1 | ((Long.bitCount(window2 & coefficients) ^ (freeBits >>> 2)) & 1);
                window3 = window3 << 1 | ((Long.bitCount(window3 & coefficients) ^ (freeBits >>> 3)) & 1);
            }
            groupWords[word] = window0;
            groupWords[wordCount + word] = window1;
            groupWords[2 * wordCount + word] = window2;
            groupWords[3 * wordCount + word] = window3;
        }
    }
}
