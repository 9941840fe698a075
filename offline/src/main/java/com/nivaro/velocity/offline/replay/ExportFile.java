package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.offline.input.ExportCells;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The rows of an export, in the order of the file. */
final class ExportFile extends RowSource {
    private final ExportCells cells;
    private final ExportRowParser parser;
    private final UnaryOperator<InputRow> preparer;

    /** {@code preparer} gets each parsed row, on any thread. */
    ExportFile(ExportCells cells, ExportRowParser parser, UnaryOperator<InputRow> preparer) {
        this.cells = cells;
        this.parser = parser;
        this.preparer = preparer;
    }

    @Override
    String getRowNoun() {
        return cells.getRowNoun();
    }

    @Override
    void readRows(Consumer<LazyRow> consumer) throws IOException {
        cells.readRows(
                parser.listColumnNames(),
                parser.listRequiredNames(),
                row -> consumer.accept(
                        new LazyRow(row.number(), row.byteCount(), () -> preparer.apply(parser.parseRow(row)))));
    }
}
