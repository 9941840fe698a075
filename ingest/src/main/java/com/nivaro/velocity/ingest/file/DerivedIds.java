package com.nivaro.velocity.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives ids to rows without one: a hash of some values, and of how many earlier rows of the same primary key have them.
 * Equal rows are thus separate events, and a repeated or overlapping file has the same ids.
 *
 * <p>Correcting or removing a rejected row renumbers the equal rows after it, so those are rejected too. A corrected
 * value can still make a row equal to later stored ones. A row whose id has a conflict therefore leaves that id to the
 * next equal row, and gets another only if one of them matches the stored event.
 */
final class DerivedIds {
    private static final int MAX_DISTINCT_COUNT = 4_000_000;

    private static final int MAX_UNSETTLED_COUNT = 100_000;
    private static final int MAX_DEFERRED_COUNT = 100_000;
    private static final long MAX_DEFERRED_LENGTH = 16 << 20;

    private final int[] columns;

    /** By fingerprint. A collision only skips a number. */
    private final Map<Long, Integer> occurrenceCounts = new HashMap<>();

    /** {@link #columns} and the primary key. */
    private final BitSet identityColumns = new BitSet();

    /** Of the rows that the cluster may yet reject. */
    private final Set<Long> unsettledFingerprints = new HashSet<>();

    /** In line order. */
    private final Map<ImportedRow, VelocityException> conflictsByDeferredRow =
            new TreeMap<>(Comparator.comparingLong((ImportedRow row) -> row.lineNumber));

    private final RejectedRows rejectedRows = new RejectedRows();
    private final Runnable settleRows;
    private long deferredLength;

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

    /** Sets the id in {@code values}, which are those of {@code texts}. */
    void assignId(ImportedRow row, @Nullable String[] texts, @Nullable Object[] values) {
        if (values[EventFormat.ID_COLUMN] != null) {
            throw EventFormat.createInputError("the row has an id, but --id-from is set");
        }
        // Rows that share a numbering must expire together, or a later one would take the freed id and count again.
        if (values[EventFormat.TIME_COLUMN] != null && !identityColumns.get(EventFormat.TIME_COLUMN)) {
            throw new IllegalArgumentException(
                    "line %s has a time, so --id-from must include time. That changes the ids, so remove any rows that were imported without it"
                            .formatted(row.lineNumber));
        }
        row.texts = texts;
        row.values = values;
        row.fingerprint = computeFingerprint(values, identityColumns);
        assignNextId(row);
    }

    /** Returns the values of {@code row}, with the first id that no equal row has taken. */
    @Nullable
    Object[] assignNextId(ImportedRow row) {
        long fingerprint = row.fingerprint;
        if (unsettledFingerprints.contains(fingerprint) || unsettledFingerprints.size() >= MAX_UNSETTLED_COUNT) {
            settleRows.run();
            unsettledFingerprints.clear();
        }
        requireNoEqualRejectedRow(row.texts, row.values);
        unsettledFingerprints.add(fingerprint);
        row.occurrence = occurrenceCounts.merge(fingerprint, 1, Integer::sum);
        requireCapacity();
        StringBuilder content = new StringBuilder();
        for (int column : columns) {
            appendValue(content, row.values[column]);
        }
        row.values[EventFormat.ID_COLUMN] =
                computeHash(content + "/" + row.occurrence).toString();
        return row.values;
    }

    /** Keeps {@code row} and frees its id for the next equal row. Returns false if too many rows are kept already. */
    boolean deferRow(ImportedRow row, VelocityException conflict) {
        if (row.occurrence == 0
                || conflictsByDeferredRow.size() >= MAX_DEFERRED_COUNT
                || deferredLength >= MAX_DEFERRED_LENGTH) {
            return false;
        }
        occurrenceCounts.put(row.fingerprint, row.occurrence - 1);
        conflictsByDeferredRow.put(row, conflict);
        deferredLength += row.length;
        return true;
    }

    /** Removes and returns the deferred rows whose conflict was with an event that another row has matched since. */
    List<ImportedRow> removeResolvedRows() {
        List<ImportedRow> resolved = listDeferredRows().stream()
                .filter(row -> occurrenceCounts.getOrDefault(row.fingerprint, 0) >= row.occurrence)
                .toList();
        resolved.forEach(this::removeDeferredRow);
        return resolved;
    }

    List<ImportedRow> listDeferredRows() {
        return List.copyOf(conflictsByDeferredRow.keySet());
    }

    /** Returns the conflict of a deferred row that gets no other id. Throws if its id depends on a rejected row instead. */
    VelocityException rejectDeferredRow(ImportedRow row) {
        VelocityException conflict = removeDeferredRow(row);
        requireNoEqualRejectedRow(row.texts, row.values);
        addRefusedRow(row);
        row.occurrence = 0;
        return conflict;
    }

    /** Records the rejection of a row, if it has been given an id. */
    void addRefusedRow(ImportedRow row) {
        if (row.occurrence > 0) {
            rejectedRows.addRow(row.lineNumber, identityColumns, row.fingerprint);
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

    private VelocityException removeDeferredRow(ImportedRow row) {
        deferredLength -= row.length;
        return Objects.requireNonNull(conflictsByDeferredRow.remove(row));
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
                    "its id depends on the rejected line %s, which may have the same --id-from values; correct or remove that line"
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
