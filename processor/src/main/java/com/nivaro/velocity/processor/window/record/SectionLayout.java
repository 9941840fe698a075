package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.bytecode.Routine;
import com.nivaro.velocity.processor.bytecode.Routine.Local;

/** What the generated code of a section depends on, apart from its columns. */
record SectionLayout(int id, Kind kind, int cellCount, int baseBytes, boolean acceptsBackfill) {
    enum Kind {
        TOTALS,
        MINIMUM,
        MAXIMUM,
        DISTINCT,
        FIRST,
        LAST
    }

    /** The header of a stored section in the locals of a routine. */
    record Header(Local rowCount, Local widths, Local baseTime) {}

    int getHeaderBytes() {
        return RowFormat.computeHeaderBytes(baseBytes, cellCount);
    }

    Header readHeader(Routine routine, Local address) {
        return new Header(
                routine.call(RowFormat.class, "readRowCount", address),
                routine.call(RowFormat.class, "readWidths", address, baseBytes, cellCount),
                routine.call(RowFormat.class, "readBaseTime", address, baseBytes));
    }

    Local getRowAddress(Routine routine, Local address, Header header, Object row) {
        return routine.call(RowFormat.class, "getRowAddress", address, getHeaderBytes(), header.widths, row);
    }

    Local getLastRowAddress(Routine routine, Local address, Header header) {
        return getRowAddress(
                routine, address, header, routine.call(RowFormat.class, "getPreviousRow", header.rowCount));
    }

    /** The section ends where its next row would begin. */
    Local getEndAddress(Routine routine, Local address, Header header) {
        return getRowAddress(routine, address, header, header.rowCount);
    }
}
