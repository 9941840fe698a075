package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.offline.table.Column;
import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetFormatTest {
    private static final TableFormat FORMAT = TableFormat.Name.PARQUET.createFormat(List.of(
            new Column("complete", Column.Type.INT, false),
            new Column("id", Column.Type.STRING, true),
            new Column("sparse", Column.Type.DOUBLE, false),
            new Column("empty", Column.Type.INT, false)));

    @ParameterizedTest
    @ValueSource(ints = {1, 9, 16_384, 40_001})
    void keepsNumbersAndNullsAcrossPages(int rowCount, @TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("rows.parquet"), encodeFile(rowCount));

        int index = 0;
        try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(file));
                RowReader rows = reader.rowReader()) {
            for (; rows.hasNext(); index++) {
                rows.next();
                assertThat(rows.getLong("complete")).isEqualTo(Long.MIN_VALUE + index);
                assertThat(rows.getString("id")).isEqualTo("row " + index);
                assertThat(rows.isNull("sparse") ? null : rows.getDouble("sparse"))
                        .isEqualTo(hasSparseValue(index) ? index / 4.0 : null);
                assertThat(rows.isNull("empty")).isTrue();
            }
        }
        assertThat(index).isEqualTo(rowCount);
    }

    private static byte[] encodeFile(int rowCount) throws IOException {
        TableFormat.Encoder encoder = FORMAT.beginChunk();
        Row row = new Row(4);
        for (int index = 0; index < rowCount; index++) {
            row.clearValues();
            row.setNumber(0, Long.MIN_VALUE + index);
            row.setText(1, "row " + index);
            if (hasSparseValue(index)) {
                row.setDouble(2, index / 4.0);
            }
            encoder.addRow(row);
        }
        TableFormat.Chunk chunk = encoder.finishChunk();
        byte[] header = FORMAT.encodeHeader();
        return new ByteWriter()
                .writeBytes(header)
                .writeBytes(chunk.content())
                .writeBytes(FORMAT.encodeFooter(List.of(new TableFormat.PlacedChunk(header.length, chunk.summary()))))
                .toByteArray();
    }

    /** A long run of rows has every value. */
    private static boolean hasSparseValue(int index) {
        return index % 3 == 0 || index / 16_384 == 1;
    }
}
