package com.nivaro.velocity.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives ids to rows without one: a hash of some values, and of how many earlier rows of the same primary key have them.
 * Equal rows are thus separate events, and a repeated or overlapping file has the same ids.
 *
 * <p>Correcting or removing a rejected row renumbers the equal rows after it, so those are rejected too.
 */
final class DerivedIds {
    private static final int MAX_DISTINCT_COUNT = 4_000_000;

    private static final int MAX_UNSETTLED_COUNT = 100_000;

    private final int[] columns;

    /** By fingerprint. A collision only skips a number. */
    private final Map<Long, Integer> occurrenceCounts = new HashMap<>();

    /** {@link #columns} and the primary key. */
    private final BitSet identityColumns = new BitSet();

    /** Of the rows that the cluster may yet reject. */
    private final Set<Long> unsettledFingerprints = new HashSet<>();

    private final Map<Long, Long> unsettledFingerprintsByLine = new HashMap<>();
    private final RejectedRows rejectedRows = new RejectedRows();
    private final Runnable settleRows;

    /** {@code settleRows} returns once every earlier row has an outcome, and its rejection has been added. */
    DerivedIds(EventFormat format, List<String> columnNames, Runnable settleRows) {
        this.settleRows = settleRows;
        int primaryKeyColumn = format.getPrimaryKeyColumn();
        // An event's identity includes its primary key anyway.
        columns = columnNames.stream()
                .mapToInt(name -> format.getColumn("--id-from", name))
                .filter(column -> column != primaryKeyColumn)
                .sorted()
                .distinct()
                .toArray();
        identityColumns.set(primaryKeyColumn);
        for (int column : columns) {
            identityColumns.set(column);
            if (format.getField(column).sensitive()) {
                throw new IllegalArgumentException(
                        "--id-from names the sensitive field '%s', which could be recovered from the ids"
                                .formatted(format.getField(column).name()));
            }
        }
    }

    /** {@code values} are those of the texts in {@code row}. */
    String createId(long lineNumber, @Nullable String[] row, @Nullable Object[] values) {
        if (values[EventFormat.ID_COLUMN] != null) {
            throw EventFormat.createInputError("the row has an id, but --id-from is set");
        }
        long fingerprint = computeFingerprint(values, identityColumns);
        if (unsettledFingerprints.contains(fingerprint) || unsettledFingerprints.size() >= MAX_UNSETTLED_COUNT) {
            settleRows.run();
            unsettledFingerprints.clear();
            unsettledFingerprintsByLine.clear();
        }
        requireNoEqualRejectedRow(row, values);
        unsettledFingerprints.add(fingerprint);
        unsettledFingerprintsByLine.put(lineNumber, fingerprint);
        int occurrence = occurrenceCounts.merge(fingerprint, 1, Integer::sum);
        requireCapacity();
        StringBuilder content = new StringBuilder();
        for (int column : columns) {
            appendValue(content, values[column]);
        }
        return computeHash(content + "/" + occurrence).toString();
    }

    /** Records the rejection of a row, if it has been given an id. */
    void addRefusedRow(long lineNumber) {
        Long fingerprint = unsettledFingerprintsByLine.get(lineNumber);
        if (fingerprint != null) {
            rejectedRows.addRow(lineNumber, identityColumns, fingerprint);
        }
    }

    /** {@code parseColumn} returns a value of the row, or throws {@link VelocityException} if it is invalid. */
    void addInvalidRow(long lineNumber, IntFunction<@Nullable Object> parseColumn) {
        @Nullable Object[] values = new Object[identityColumns.length()];
        BitSet validColumns = new BitSet();
        identityColumns.stream().forEach(column -> {
            try {
                values[column] = parseColumn.apply(column);
                validColumns.set(column);
            } catch (VelocityException _) {
                // The corrected row can have any value there.
            }
        });
        // A title or a footer has no valid value.
        if (Arrays.stream(values).anyMatch(Objects::nonNull)) {
            rejectedRows.addRow(lineNumber, validColumns, computeFingerprint(values, validColumns));
            requireCapacity();
        }
    }

    void addUnreadableRow(long lineNumber, String text) {
        rejectedRows.addUnreadableRow(lineNumber, text);
    }

    private void requireNoEqualRejectedRow(@Nullable String[] row, @Nullable Object[] values) {
        Long lineNumber = rejectedRows.isEmpty()
                ? null
                : rejectedRows.findEqualRow(
                        validColumns -> computeFingerprint(values, validColumns),
                        identityColumns.stream()
                                .mapToObj(column -> Objects.toString(row[column], ""))
                                .toList());
        if (lineNumber != null) {
            throw EventFormat.createInputError(
                    ("its id depends on the rejected line %s, which may have the same --id-from values; correct or remove that line,"
                                    + " or if it is a new row that conflicts with a stored one, move it below this one")
                            .formatted(lineNumber));
        }
    }

    private void requireCapacity() {
        if (occurrenceCounts.size() + rejectedRows.getRowCount() > MAX_DISTINCT_COUNT) {
            throw new IllegalArgumentException(
                    "--id-from is limited to %s distinct rows; split the file by day".formatted(MAX_DISTINCT_COUNT));
        }
    }

    private static long computeFingerprint(@Nullable Object[] values, BitSet selectedColumns) {
        StringBuilder content = new StringBuilder();
        selectedColumns.stream().forEach(column -> appendValue(content, values[column]));
        return computeHash(content.toString()).getLeastSignificantBits();
    }

    private static void appendValue(StringBuilder content, @Nullable Object value) {
        String text = Objects.toString(value, "");
        content.append(text.length()).append(':').append(text);
    }

    private static UUID computeHash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    }
}
