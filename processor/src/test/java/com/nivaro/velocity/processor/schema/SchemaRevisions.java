package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import java.util.stream.IntStream;

/** Builds long histories without encoding each revision. */
public final class SchemaRevisions {
    private SchemaRevisions() {}

    /** Rebuilds the first {@code columnCount} columns of the first key, {@code rebuildCount} times. Each moves them to the end. */
    public static Schema rebuildColumns(Schema schema, int columnCount, int rebuildCount) {
        List<SchemaReadiness.ColumnReference> columns = IntStream.range(0, columnCount)
                .mapToObj(index -> new SchemaReadiness.ColumnReference(0, 0, index))
                .toList();
        SchemaRevision revision = SchemaRevision.decode(schema.getSource().compiled());
        for (int count = 0; count < rebuildCount; count++) {
            revision = revision.rebuildColumns(columns);
        }
        return schema.resolveSuccessor(new SchemaSource("", true, revision.encode()));
    }
}
