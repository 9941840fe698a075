package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Throws {@link IllegalStateException} instead of rejecting a record because of an unverified column, whose member may mean
 * something else. A column is unverified if it may have been added after the group began, {@code --map} does not name it,
 * and the cluster has not validated a value of it yet.
 *
 * <p>A record with a value in such a column is a probe. No later record may be sent until it has an outcome, because a
 * redelivery with another {@code --map} would conflict with the stored event.
 */
final class AddedColumnCheck {
    private final Set<String> verifiedNames = new HashSet<>();
    private int[] unverifiedColumns = {};
    private @Nullable Probe probe;

    private record Probe(ConsumerRecord<byte[], byte[]> source, List<String> columnNames) {}

    boolean hasProbe() {
        return probe != null;
    }

    /** Called before the records of a batch are converted. Any probe must have its outcome. */
    void updateColumns(RecordMapping mapping, int initialColumnCount) {
        if (probe != null) {
            verifiedNames.addAll(probe.columnNames());
            probe = null;
        }
        List<String> names = mapping.getColumnNames();
        unverifiedColumns = IntStream.range(initialColumnCount, names.size())
                .filter(column -> mapping.isUnmappedOptionalField(column) && !verifiedNames.contains(names.get(column)))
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
                probe = new Probe(
                        record,
                        listNames(mapping, IntStream.of(unverifiedColumns).filter(each -> values[each] != null)));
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
        if (rejection.getCode() == ErrorCode.TOO_LARGE
                || probe.columnNames().stream().anyMatch(name -> subject.startsWith(name + " "))) {
            throw createCollisionError(record, rejection, probe.columnNames());
        }
        // The cluster checks the identity and the time only after it has validated every field.
        if (rejection.getCode() != ErrorCode.IDENTITY_CONFLICT && !message.startsWith("time ")) {
            probe = null;
        }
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
