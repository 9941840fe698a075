package com.nivaro.velocity.offline.table;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** One JSON object per line, without the absent values. Times are in epoch milliseconds, as in the HTTP API. */
record JsonLinesFormat(List<Column> columns) implements TableFormat {
    private static final JsonFactory FACTORY =
            JsonFactory.builder().rootValueSeparator((String) null).build();

    @Override
    public Encoder beginChunk() {
        var content = new ByteArrayOutputStream();
        JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), content);
        List<SerializedString> names = columns.stream()
                .map(column -> new SerializedString(column.name()))
                .toList();
        return new Encoder() {
            @Override
            public void addRow(Row row) {
                json.writeStartObject();
                for (int column = 0; column < names.size(); column++) {
                    if (row.isPresent(column)) {
                        writeValue(row, column, json.writeName(names.get(column)));
                    }
                }
                json.writeEndObject().writeRaw('\n');
            }

            @Override
            public Chunk finishChunk() {
                json.close();
                return new Chunk(content.toByteArray(), new byte[0]);
            }
        };
    }

    private void writeValue(Row row, int column, JsonGenerator json) {
        BigInteger wide = row.findWideNumber(column);
        if (wide != null) {
            json.writeNumber(wide);
            return;
        }
        switch (columns.get(column).type()) {
            case STRING ->
                json.writeUTF8String(row.getTextArray(), row.getTextOffset(column), row.getTextLength(column));
            case INT, TIMESTAMP -> json.writeNumber(row.getNumber(column));
            case DOUBLE -> json.writeNumber(row.getDouble(column));
            case BOOL -> json.writeBoolean(row.getNumber(column) != 0);
        }
    }
}
