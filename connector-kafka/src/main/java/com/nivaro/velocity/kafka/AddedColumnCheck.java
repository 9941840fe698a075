package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.VelocityException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Throws {@link IllegalStateException} instead of rejecting a record because of an unverified column, whose member may mean
 * something else. A column is unverified if it may have been added after the group began, {@code --map} does not name it,
 * and the cluster has not validated a value of it for the group yet.
 *
 * <p>A record with a value in such a column is a probe. No later record may be sent until it has an outcome, because a
 * redelivery with another {@code --map} would conflict with the stored event.
 */
final class AddedColumnCheck {
    private final GroupProgress progress;
    private int[] unverifiedColumns = {};
    private @Nullable Probe probe;

    /** {@code otherTextBytes} is the size of the strings outside {@code columns}. */
    private record Probe(
            ConsumerRecord<byte[], byte[]> source,
            List<Integer> columns,
            List<String> columnNames,
            long otherTextBytes) {}

    AddedColumnCheck(GroupProgress progress) {
        this.progress = progress;
    }

    boolean hasProbe() {
        return probe != null;
    }

    /** Any probe must have its outcome. */
    void completeProbe() {
        if (probe != null) {
            probe.columns().forEach(progress::markColumnVerified);
            probe = null;
        }
    }

    /** Called before the records of a batch are converted. Any probe must have its outcome. */
    void updateColumns(RecordMapping mapping) {
        completeProbe();
        unverifiedColumns = IntStream.range(
                        progress.getInitialColumnCount(),
                        mapping.getColumnNames().size())
                .filter(column -> mapping.isUnmappedOptionalField(column) && !progress.isColumnVerified(column))
                .toArray();
    }

    /** Throws {@link VelocityException} if the record is invalid also without the unverified columns. */
    Event createEvent(RecordMapping mapping, ConsumerRecord<byte[], byte[]> record) {
        @Nullable Object[] values;
        try {
            values = mapping.readValues(record);
        } catch (VelocityException rejection) {
            List<String> names = listNames(mapping, IntStream.of(unverifiedColumns));
            throw names.isEmpty() || !mapping.isValidWithout(record, names)
                    ? rejection
                    : createCollisionError(record, rejection, names);
        }
        for (int column : unverifiedColumns) {
            if (values[column] != null) {
                probe = createProbe(mapping, record, values);
                break;
            }
        }
        return mapping.getFormat().createEvent(values);
    }

    /** Called before {@code record} is dead-lettered. */
    void checkRejection(ConsumerRecord<byte[], byte[]> record, VelocityException rejection) {
        if (probe == null || !probe.source().equals(record)) {
            return;
        }
        String message = String.valueOf(rejection.getMessage());
        // The client quotes the name of a field, and a node omits the noun before that of a key.
        String subject = message.replaceFirst("^field ", "").replace("'", "");
        if ((rejection.getCode() == ErrorCode.TOO_LARGE && probe.otherTextBytes() <= Limits.MAX_EVENT_BYTES)
                || probe.columnNames().stream().anyMatch(name -> subject.startsWith(name + " "))) {
            throw createCollisionError(record, rejection, probe.columnNames());
        }
        // The cluster checks the identity and the time only after it has validated every field.
        if (!rejection.getCode().excludesEveryAttempt() && !message.startsWith("time ")) {
            probe = null;
        }
    }

    private Probe createProbe(RecordMapping mapping, ConsumerRecord<byte[], byte[]> record, @Nullable Object[] values) {
        List<Integer> columns = IntStream.of(unverifiedColumns)
                .filter(column -> values[column] != null)
                .boxed()
                .toList();
        long otherTextBytes = 0;
        for (int column = 0; column < values.length; column++) {
            if (values[column] instanceof String text && !columns.contains(column)) {
                otherTextBytes += text.getBytes(StandardCharsets.UTF_8).length;
            }
        }
        return new Probe(
                record, columns, listNames(mapping, columns.stream().mapToInt(Integer::intValue)), otherTextBytes);
    }

    private static List<String> listNames(RecordMapping mapping, IntStream columns) {
        return columns.mapToObj(mapping.getColumnNames()::get).toList();
    }

    private static IllegalStateException createCollisionError(
            ConsumerRecord<byte[], byte[]> record, VelocityException rejection, List<String> columnNames) {
        return new IllegalStateException(
                ("record %s-%s@%s: %s. The fields %s may have been added after the group began, so the member of that name may mean something else;"
                                + " give the field a source with --map, such as FIELD=none, or FIELD=value.FIELD to dead-letter such records")
                        .formatted(
                                record.topic(),
                                record.partition(),
                                record.offset(),
                                rejection.getMessage(),
                                columnNames),
                rejection);
    }
}
