package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.CachedFile;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("changes a limit of the process")
class OpenFileLimitTest {
    private static final int MAX_OPEN_COUNT = 4;
    private static final int CHECKPOINT_COUNT = 12;

    @AfterEach
    void removeLimit() {
        CachedFile.setMaxOpenCount(Integer.MAX_VALUE);
    }

    @Test
    void findsEveryRecordOfSeveralStoresWithOneBoundOfDescriptors(@TempDir Path directory) throws IOException {
        CachedFile.setMaxOpenCount(MAX_OPEN_COUNT);
        List<byte[]> keys = LongStream.rangeClosed(1, CHECKPOINT_COUNT)
                .mapToObj(index -> StoreFixture.createKey(index, 0))
                .toList();
        try (var first = new StoreFixture(directory.resolve("first"), 10);
                var second = new StoreFixture(directory.resolve("second"), 10)) {
            for (StoreFixture fixture : List.of(first, second)) {
                fixture.writeCheckpointsThrough(CHECKPOINT_COUNT);
                fixture.assertStateAt(CHECKPOINT_COUNT);
                assertThat(fixture.store.readRecords(keys)).doesNotContainNull();
            }

            assertThat(countDescriptors(directory)).isBetween(1, MAX_OPEN_COUNT * CachedFile.DESCRIPTORS_PER_FILE);
        }
        assertThat(countDescriptors(directory)).isZero();
    }

    private static int countDescriptors(Path directory) throws IOException {
        int count = 0;
        for (Path descriptor : Directories.listChildren(Path.of("/proc/self/fd"))) {
            try {
                count += Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath()) ? 1 : 0;
            } catch (NoSuchFileException closedMeanwhile) {
                // The listing had a descriptor of its own.
            }
        }
        return count;
    }
}
