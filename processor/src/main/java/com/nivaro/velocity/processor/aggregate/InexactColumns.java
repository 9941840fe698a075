package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns of one secondary key that may lack a stored event, or count one that is not stored. Each is incomplete
 * until its window has passed every such event. All versions of a {@link ColumnStore} share one instance.
 */
final class InexactColumns {
    private final Map<Column, Long> completionTimes = new HashMap<>();

    boolean isEmpty() {
        return completionTimes.isEmpty();
    }

    /** Records that the events through {@code eventTime} are uncertain in {@code columns}. */
    void markColumns(List<Column> columns, long eventTime) {
        columns.forEach(column -> completionTimes.merge(column, column.window().getExpiryTime(eventTime), Math::max));
    }

    /** A column that is added again starts empty, and is backfilled from the stored events. */
    void retainColumns(Collection<Column> keptColumns) {
        completionTimes.keySet().retainAll(keptColumns);
    }

    void replaceColumn(Column previous, Column shortened) {
        Long completionTime = completionTimes.remove(previous);
        if (completionTime != null) {
            completionTimes.put(shortened, completionTime);
        }
    }

    /** Returns the time from which {@code column} is exact, or 0. */
    long getCompletionTime(Column column) {
        return completionTimes.getOrDefault(column, 0L);
    }

    void writeCheckpoint(List<Column> columns, ByteWriter metadata) {
        columns.forEach(column -> metadata.writeVarLong(getCompletionTime(column)));
    }

    void restoreCheckpoint(List<Column> columns, ByteReader metadata) {
        for (Column column : columns) {
            long completionTime = metadata.readVarLong();
            if (completionTime > 0) {
                completionTimes.put(column, completionTime);
            }
        }
    }
}
