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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFailureTest {
    private static final Path LIMIT_PROGRAM = Path.of("/usr/bin/prlimit");

    @TempDir
    Path directory;

    /** Writes checkpoints until a segment exceeds a file size limit, which acts as a quota, and then lifts the limit. */
    public static void main(String[] arguments) throws Exception {
        try (var fixture = new StoreFixture(Path.of(arguments[0]), 100)) {
            limitFileSize(arguments[1] + ":");
            assertThatThrownBy(() -> fixture.writeCheckpointsThrough(2_000))
                    .hasMessageContaining("segment-")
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

    @ParameterizedTest
    @ValueSource(ints = {16 << 10, 64 << 10})
    @Tag("extended")
    void writesCheckpointsAgainOnceAQuotaIsLifted(int limitBytes) throws Exception {
        assumeTrue(Files.exists(LIMIT_PROGRAM));
        ProcessBuilder builder = StoreFixture.createProcess(StoreFailureTest.class, directory);
        builder.command().add(String.valueOf(limitBytes));
        Process process = builder.redirectErrorStream(true).start();
        List<String> output = process.inputReader().readAllLines();
        assertThat(process.waitFor()).as(String.join("\n", output)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "window-2", "index-.*"})
    void reportsDamageWhenTheDeviceCannotReadAFile(String name) throws IOException {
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
            assertThat(fixture.store.wasDamaged()).isEqualTo(name.equals("manifest"));
            assertThat(fixture.store.hasDamage()).isEqualTo(!name.equals("manifest"));
        }
    }

    @Test
    void resumesMergesOnceTheFilesVerifyAfterADeviceError() throws IOException {
        Pacer pacer = new Pacer(Long.MAX_VALUE);
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(20);
            Path path = fixture.getRoot().resolve("manifest");
            Path movedPath = Files.move(path, directory.resolve("moved"));
            Files.createDirectory(path);
            assertThatThrownBy(fixture.store.getVerifier()::verifyChecksums).isInstanceOf(DamagedStoreException.class);
            assertThatThrownBy(() -> fixture.store.getVerifier().tryClearDeviceErrors(pacer))
                    .isInstanceOf(IOException.class);
            assertThat(fixture.store.tryRunMaintenance()).isFalse();

            Files.delete(path);
            Files.move(movedPath, path);

            assertThat(fixture.store.getVerifier().tryClearDeviceErrors(pacer)).isTrue();
            assertThat(fixture.findFiles("damaged")).isEmpty();
            assertThat(fixture.store.tryRunMaintenance()).isTrue();
            fixture.assertStateAt(20);
        }
    }

    @Test
    void keepsTheDamageOfAWrongChecksumThatIsCorrectLater() throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(2);
            Path path = fixture.findFiles("window-2").getLast();
            StoreFixture.flipByte(path, 6);
            assertThat(fixture.tryReplayWindows()).isFalse();

            StoreFixture.flipByte(path, 6);

            assertThat(fixture.store.getVerifier().tryClearDeviceErrors(new Pacer(Long.MAX_VALUE)))
                    .isFalse();
            assertThat(fixture.store.hasDamage()).isTrue();
        }
    }

    @Test
    void repeatsAMergeAfterAFailureThatIsNoDamage() throws IOException {
        try (var fixture = new StoreFixture(directory, 10)) {
            fixture.writeCheckpointsThrough(20);
            Path child = Files.createDirectories(fixture.getRoot().resolve("manifest.tmp/child"));
            assertThatThrownBy(fixture::runMaintenance).isInstanceOf(IOException.class);

            Files.delete(child);
            fixture.runMaintenance();

            assertThat(fixture.getCounter("index_run_count")).isLessThan(20);
            fixture.assertStateAt(20);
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
