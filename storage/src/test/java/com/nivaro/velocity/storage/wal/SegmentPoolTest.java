package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.FileShrinker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentPoolTest {
    private static final int SEGMENT_BYTES = 5 * FileShrinker.STEP_BYTES / 2;

    @Test
    void shrinksSurplusFileInStepsAndNeverReusesIt(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("1.wal.free"), new byte[SEGMENT_BYTES]);
        SegmentPool pool = new SegmentPool(new WalOptions(directory, directory.resolve("marker"), SEGMENT_BYTES, 0));
        pool.loadDirectory();

        pool.trimFreeFiles(SEGMENT_BYTES);
        assertThat(file).hasSize(SEGMENT_BYTES);

        pool.trimFreeFiles(0);
        pool.prepareSegment();
        assertThat(file).hasSize(SEGMENT_BYTES - FileShrinker.STEP_BYTES);
        assertThat(pool.getSurplusBytes()).isEqualTo(SEGMENT_BYTES - FileShrinker.STEP_BYTES);

        pool.trimFreeFiles(SEGMENT_BYTES);
        pool.trimFreeFiles(SEGMENT_BYTES);
        assertThat(file).doesNotExist();
        assertThat(pool.getSurplusBytes()).isZero();
    }
}
