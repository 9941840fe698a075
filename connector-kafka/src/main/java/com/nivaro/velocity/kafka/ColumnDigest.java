package com.nivaro.velocity.kafka;

import com.nivaro.velocity.ingest.EventFormat;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Identifies, in a few bytes, the columns with which a consumer group has converted records.
 *
 * @param initialColumnCount that of the group's first record
 * @param schemaVersion the highest that the group has used
 * @param verifiedColumns a bit mask, by column index, of the added columns of which the cluster has validated a value
 */
record ColumnDigest(
        long streamChecksum,
        int columnCount,
        long namesChecksum,
        int initialColumnCount,
        long schemaVersion,
        BigInteger verifiedColumns) {
    static final String PATTERN =
            "[0-9a-f]{1,8}\\.[0-9]{1,9}\\.[0-9a-f]{1,8}\\.[0-9]{1,5}\\.[0-9]{1,18}(?:\\.[0-9a-f]+)?";

    /** Of a group whose offsets were reset, so that any column may have been added after it began. */
    static final ColumnDigest UNKNOWN = new ColumnDigest(0, 0, 0, 0, 0, BigInteger.ZERO);

    static ColumnDigest fromColumns(String streamName, List<String> columnNames, long schemaVersion) {
        return new ColumnDigest(
                computeChecksum(streamName),
                columnNames.size(),
                computeChecksum(columnNames.stream().sorted().collect(Collectors.joining(","))),
                columnNames.size(),
                schemaVersion,
                BigInteger.ZERO);
    }

    static boolean isKnown(@Nullable ColumnDigest digest) {
        return digest != null && !digest.equals(UNKNOWN);
    }

    /** Keeps the initial and verified columns of {@code earlier}, and if {@code keepsVersion} a higher schema version. */
    ColumnDigest inheritHistory(ColumnDigest earlier, boolean keepsVersion) {
        return earlier.streamChecksum != streamChecksum && !earlier.equals(UNKNOWN)
                ? this
                : new ColumnDigest(
                        streamChecksum,
                        columnCount,
                        namesChecksum,
                        Math.min(initialColumnCount, earlier.initialColumnCount),
                        keepsVersion ? Math.max(schemaVersion, earlier.schemaVersion) : schemaVersion,
                        earlier.verifiedColumns);
    }

    ColumnDigest withVerifiedColumns(BigInteger mask) {
        return new ColumnDigest(streamChecksum, columnCount, namesChecksum, initialColumnCount, schemaVersion, mask);
    }

    /** {@code text} matches {@link #PATTERN}. */
    static ColumnDigest parse(String text) {
        String[] parts = text.split("\\.", -1);
        int initialColumnCount = Integer.parseInt(parts[3]);
        return new ColumnDigest(
                Long.parseLong(parts[0], 16),
                Integer.parseInt(parts[1]),
                Long.parseLong(parts[2], 16),
                initialColumnCount,
                Long.parseLong(parts[4]),
                parts.length > 5 ? new BigInteger(parts[5], 16).shiftLeft(initialColumnCount) : BigInteger.ZERO);
    }

    String formatText() {
        BigInteger mask = verifiedColumns.shiftRight(initialColumnCount);
        return Long.toHexString(streamChecksum) + "." + columnCount + "." + Long.toHexString(namesChecksum) + "."
                + initialColumnCount + "." + schemaVersion + (mask.signum() == 0 ? "" : "." + mask.toString(16));
    }

    /** A later schema only appends columns, so this is true only if schema versions of the same stream were lost. */
    boolean hasColumnsMissingFrom(String streamName, List<String> columnNames) {
        ColumnDigest prefix = fromColumns(
                streamName, columnNames.subList(0, Math.min(columnCount, columnNames.size())), schemaVersion);
        return prefix.streamChecksum == streamChecksum
                && (prefix.columnCount != columnCount || prefix.namesChecksum != namesChecksum);
    }

    /** Returns whether {@code format} lacks any of these columns, or has a lower schema version. */
    boolean isNewerThan(EventFormat format) {
        return schemaVersion > format.getSchemaVersion()
                || hasColumnsMissingFrom(format.getStreamName(), format.getColumnNames());
    }

    private static long computeChecksum(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.UTF_8));
        return checksum.getValue();
    }
}
