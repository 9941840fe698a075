package com.nivaro.velocity.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BatchReadsTest {
    private static final int BLOCK_COUNT = 100;

    private final List<Integer> readNumbers = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void givesEachRequestItsBlockInBatchesOfAnySize() throws IOException {
        try (NativeFile file = createFile()) {
            assumeTrue(tryRead(file, List.of(0)), "io_uring or direct I/O is unavailable");
            var random = new SplittableRandom(1);
            for (int count = 0; count < 70; count++) {
                List<Integer> numbers =
                        random.ints(count, 0, BLOCK_COUNT).boxed().toList();
                assertThat(tryRead(file, numbers)).isTrue();
                assertThat(readNumbers).isEqualTo(numbers);
            }
            assertThat(tryRead(file, List.of(5, BLOCK_COUNT))).isFalse();
            assertThat(readNumbers).containsExactly(5);
        }
    }

    @Test
    void readsNothingFromAMissingOrClosedFile() throws IOException {
        NativeFile file = createFile();
        tryRead(file, List.of(0));
        file.close();
        assertThat(tryRead(file, List.of(0))).isFalse();
        assertThat(tryRead(new NativeFile(directory.resolve("missing")), List.of(0)))
                .isFalse();
        assertThat(readNumbers).isEmpty();
    }

    /** Each block starts with its number. */
    private NativeFile createFile() throws IOException {
        ByteBuffer content = ByteBuffer.allocate(BLOCK_COUNT * DirectFiles.BLOCK_BYTES);
        for (int number = 0; number < BLOCK_COUNT; number++) {
            content.putInt(number * DirectFiles.BLOCK_BYTES, number);
        }
        return new NativeFile(Files.write(directory.resolve("blocks"), content.array()));
    }

    private boolean tryRead(NativeFile file, List<Integer> numbers) throws IOException {
        readNumbers.clear();
        return BatchReads.tryReadBlocks(numbers.stream()
                .map(number -> new BatchReads.Request() {
                    @Override
                    public NativeFile getFile() {
                        return file;
                    }

                    @Override
                    public long getFileOffset() {
                        return (long) number * DirectFiles.BLOCK_BYTES;
                    }

                    @Override
                    public void acceptBlock(ByteBuffer block) {
                        readNumbers.add(block.getInt());
                    }
                })
                .toList());
    }
}
