package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares {@link ErrorCode} with the table of errors in {@code docs/develop/guarantees.md}. */
class ErrorTableTest {
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NOT_OWNER", "WRONG_SHARD"})
    void documentsTheStatusAndTheRetryOfEachCodeThatCallersSee(ErrorCode code) throws IOException {
        List<String[]> rows = Files.readAllLines(Path.of("../docs/develop/guarantees.md")).stream()
                .map(line -> line.split(" *\\| *", -1))
                .filter(cells -> cells.length == 7 && cells[1].contains("`%s`".formatted(code.getExternalName())))
                .toList();

        assertThat(rows).hasSize(1);
        String[] cells = rows.get(0);
        assertThat(cells[2]).contains(code.isClientSide() ? "None" : String.valueOf(code.getHttpStatus()));
        assertThat(cells[3]).isEqualTo(code.isRetryable() ? "Yes" : "No");
    }
}
