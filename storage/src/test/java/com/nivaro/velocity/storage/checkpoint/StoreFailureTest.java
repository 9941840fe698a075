package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFailureTest {
    private static final Path LIMIT_PROGRAM = Path.of("/usr/bin/prlimit");

    @TempDir
    Path directory;

    /** Writes checkpoints until RocksDB exceeds a file size limit, which acts as a quota, and then lifts the limit. */
    public static void main(String[] arguments) throws Exception {
        try (var fixture = new StoreFixture(Path.of(arguments[0]), 1)) {
            limitFileSize("16384:");
            assertThatThrownBy(() -> fixture.writeCheckpointsThrough(2_000))
                    .hasMessageContaining("record store")
                    .matches(failure -> IoErrorKind.classifyFailure(failure) == IoErrorKind.NO_SPACE);
            limitFileSize("0:");
            long lastIndex = fixture.getIndex() + 2;
            assertThatThrownBy(() -> fixture.writeCheckpointsThrough(lastIndex)).isInstanceOf(IOException.class);
            assertThat(fixture.store.readRecords(List.of(StoreFixture.createKey(1, 0))))
                    .doesNotContainNull();
            limitFileSize("unlimited:");
            fixture.writeCheckpointsThrough(lastIndex);
            fixture.assertStateAt(lastIndex);
        }
    }

    @Test
    @Tag("extended")
    void writesCheckpointsAgainOnceAQuotaIsLifted() throws Exception {
        assumeTrue(Files.exists(LIMIT_PROGRAM));
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        StoreFailureTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        List<String> output = process.inputReader().readAllLines();
        assertThat(process.waitFor()).as(String.join("\n", output)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "window-2", "hashes-2", "CURRENT"})
    void resetsPartitionWhenTheDeviceCannotReadAFile(String name) throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(2);
            Path path = fixture.findFiles(name).getLast();
            Files.delete(path);
            // Reading a directory fails with EISDIR, which has the same kind as EIO.
            Files.createDirectory(path);
            if (name.startsWith("window")) {
                assertThatThrownBy(() -> fixture.store.replayWindowChunks(_ -> {}))
                        .isInstanceOf(DamagedStoreException.class)
                        .hasMessageContaining(path.toString());
                assertThat(fixture.store.hasDamage()).isTrue();
            }
            fixture.reopenStore();
            assertThat(fixture.store.wasDamaged()).isTrue();
        }
    }

    @Test
    void keepsTheKeyFilterWithinItsLimitAndFindsEveryKey() throws IOException {
        int limitBytes = 512 << 10;
        List<byte[]> keys = IntStream.range(0, 500_000)
                .mapToObj(index -> StoreFixture.createKey(1, index))
                .toList();
        try (var filter = new KeyFilter(directory, new Pacer(1L << 40), () -> limitBytes)) {
            List<FilterStage> stages = List.of();
            for (int start = 0; start < keys.size(); start += 5_000) {
                long[] hashes = keys.subList(start, start + 5_000).stream()
                        .mapToLong(KeyFilter::hashKey)
                        .toArray();
                stages = filter.addHashes(stages, hashes, start + 1);
            }
            assertThat(stages.stream().mapToInt(FilterStage::lineCount).sum() * BloomFilter.LINE_BYTES)
                    .isEqualTo(limitBytes);
            assertThat(filter.queryKeys(keys)).doesNotContain(false);
        }
    }

    private static void limitFileSize(String limit) throws IOException, InterruptedException {
        String pid = String.valueOf(ProcessHandle.current().pid());
        assertThat(new ProcessBuilder(LIMIT_PROGRAM.toString(), "--pid", pid, "--fsize=" + limit)
                        .start()
                        .waitFor())
                .isZero();
    }
}
