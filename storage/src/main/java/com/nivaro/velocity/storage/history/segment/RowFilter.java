package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Selects the rows that the rewrite of a segment removes. It may be asked about a row several times. */
public interface RowFilter {
    /** Returns whether the row must be deleted or redacted. */
    boolean hasExpired(GroupDecoder group, int row) throws IOException;

    /** Returns what to keep of a row that {@link #hasExpired}, or null to delete it. */
    default RecordExpiry.@Nullable Redaction findRedaction(GroupDecoder group, int row) {
        return null;
    }

    /** Returns the next {@link Segment#createdTime}, after {@link #hasExpired} has seen every row. */
    long computeCreatedTime();
}
