package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.storage.file.BatchReads;
import com.nivaro.velocity.storage.file.DeferredReads;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeferredLookupTest {
    private static final int RECORD_COUNT = 3000;

    private StoreFixture fixture;

    @TempDir
    Path directory;

    private class Lookup implements DeferredReads.Query {
        final List<byte[]> keys;
        List<byte[]> values;
        int runCount;
        int fallbackCount;

        Lookup(List<byte[]> keys) {
            this.keys = keys;
        }

        @Override
        public void runQuery() throws IOException {
            runCount++;
            values = fixture.store.readRecords(keys);
        }

        @Override
        public void runFallback() {
            fallbackCount++;
        }
    }

    @BeforeEach
    void writeRecords() throws IOException {
        fixture = new StoreFixture(directory, RECORD_COUNT);
        for (int index = 1; index <= 3; index++) {
            fixture.writeCheckpoint(index);
        }
        DeferredReads.runQueries(List.of(createLookup(1, 0)));
        assumeTrue(BatchReads.isAvailable(), "io_uring is unavailable");
        assumeTrue(DirectFiles.supportsDirectIo(directory));
    }

    @AfterEach
    void closeStore() throws IOException {
        fixture.close();
    }

    @Test
    void returnsWhatBlockingReadsReturn() throws IOException {
        for (long budgetBytes : new long[] {1 << 30, 0}) {
            fixture.loadFilters(budgetBytes);
            List<Lookup> lookups = IntStream.range(0, 100)
                    .mapToObj(i -> createLookup(1 + i % 4, i * 29))
                    .toList();
            DeferredReads.runQueries(lookups);
            for (Lookup lookup : lookups) {
                assertThat(lookup.fallbackCount).isZero();
                assertThat(lookup.values).containsExactlyElementsOf(fixture.store.readRecords(lookup.keys));
            }
            assertThat(lookups.getFirst().values.getFirst()).isNotNull();
            assertThat(lookups.getFirst().runCount).isGreaterThanOrEqualTo(3);
        }
    }

    @Test
    void leavesALookupOfManyBlocksToItsFallback() {
        var large = new Lookup(IntStream.range(0, 100)
                .mapToObj(i -> StoreFixture.createKey(1 + i % 3, i * 29))
                .toList());
        Lookup small = createLookup(2, 5);
        DeferredReads.runQueries(List.of(large, small));
        assertThat(large.values).isNull();
        assertThat(large.fallbackCount).isOne();
        assertThat(small.values.getFirst()).isNotNull();
    }

    @Test
    void leavesDamageToTheFallback() throws IOException {
        for (Path file : Directories.listChildren(fixture.getRoot().resolve("store-1"))) {
            if (file.getFileName().toString().startsWith("index-")) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }
        }
        Lookup lookup = createLookup(2, 5);
        DeferredReads.runQueries(List.of(lookup));
        assertThat(lookup.values).isNull();
        assertThat(lookup.fallbackCount).isOne();
        assertThat(fixture.store.hasDamage()).isTrue();
    }

    @Test
    void completesALookupWhoseFilesAreClosedBeforeItsRead() {
        Lookup lookup = createLookup(2, 5);
        DeferredReads.runQueries(List.of(lookup, new Lookup(List.of()) {
            @Override
            public void runQuery() throws IOException {
                fixture.reopenStore();
            }
        }));
        assertThat(lookup.values.getFirst()).isNotNull();
        assertThat(lookup.fallbackCount).isZero();
    }

    private Lookup createLookup(long index, int recordIndex) {
        return new Lookup(List.of(StoreFixture.createKey(index, recordIndex)));
    }
}
