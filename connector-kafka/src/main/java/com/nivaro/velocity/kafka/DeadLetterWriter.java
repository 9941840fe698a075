package com.nivaro.velocity.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;

/** Copies rejected records to the dead-letter topic, with their origin and cause in headers. */
final class DeadLetterWriter {
    private static final int MAX_PENDING_COUNT = 4_096;
    private static final long MAX_PENDING_BYTES = 16L << 20;

    /** One for each cause of a refusal, and one that succeeds. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final boolean isCompacted;
    private final ArrayDeque<DeadLetter> pendingLetters = new ArrayDeque<>();
    private long pendingBytes;

    /** Whether the topic has refused a letter without a key, as a compacted topic does. */
    private boolean requiresKey;

    private record DeadLetter(
            ConsumerRecord<byte[], byte[]> record, VelocityException cause, Future<RecordMetadata> result) {}

    /** With {@code isCompacted}, each letter gets a key of its own, so that no later one replaces it. */
    DeadLetterWriter(Producer<byte[], byte[]> producer, String topic, boolean isCompacted) {
        this.isCompacted = isCompacted;
        this.producer = producer;
        this.topic = topic;
    }

    /** Returns about how much memory {@code record} retains. */
    static int getByteCount(ConsumerRecord<byte[], byte[]> record) {
        int byteCount = record.serializedKeySize() + record.serializedValueSize();
        for (Header header : record.headers()) {
            byteCount += header.key().length() + (header.value() == null ? 0 : header.value().length);
        }
        return Math.max(byteCount, 0);
    }

    void sendRecord(ConsumerRecord<byte[], byte[]> record, VelocityException cause) {
        Future<RecordMetadata> result = sendLetter(record, cause, true);
        pendingLetters.add(new DeadLetter(record, cause, result));
        pendingBytes += getByteCount(record);
        // A send that is done already has usually failed, after blocking for max.block.ms, as each further one would.
        if (result.isDone() || pendingLetters.size() >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES) {
            waitUntilDurable();
        }
    }

    /** Returns once every in-sync replica has every record sent so far. A letter that failed makes every call throw. */
    void waitUntilDurable() {
        for (DeadLetter letter = pendingLetters.peek(); letter != null; letter = pendingLetters.peek()) {
            try {
                waitForLetter(letter);
            } catch (ExecutionException exception) {
                throw new IllegalStateException(
                        "cannot write to the dead-letter topic %s: %s".formatted(topic, exception.getCause()),
                        exception);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException(
                        "interrupted while writing to the dead-letter topic " + topic, exception);
            }
            pendingLetters.remove();
        }
        pendingBytes = 0;
    }

    /** Sends the letter in another form if the topic refuses it, since it would otherwise block its partition for ever. */
    private void waitForLetter(DeadLetter letter) throws ExecutionException, InterruptedException {
        Future<RecordMetadata> result = letter.result();
        boolean hasPayload = true;
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                result.get();
                return;
            } catch (ExecutionException exception) {
                Throwable cause = exception.getCause();
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw exception;
                } else if (cause instanceof RecordTooLargeException) {
                    hasPayload = false;
                } else if (cause instanceof InvalidRecordException) {
                    requiresKey = true;
                } else if (cause == null || cause.getClass() != KafkaException.class) {
                    // A plain KafkaException is what the other letters in the batch of an invalid one get.
                    throw exception;
                }
                result = sendLetter(letter.record(), letter.cause(), hasPayload);
            }
        }
    }

    private Future<RecordMetadata> sendLetter(
            ConsumerRecord<byte[], byte[]> record, VelocityException cause, boolean hasPayload) {
        byte[] key = hasPayload ? record.key() : null;
        if (isCompacted || (key == null && requiresKey)) {
            key = "%s-%s@%s"
                    .formatted(record.topic(), record.partition(), record.offset())
                    .getBytes(UTF_8);
        }
        // Compaction removes a record without a value after delete.retention.ms.
        byte[] value = isCompacted && record.value() == null ? new byte[0] : record.value();
        ProducerRecord<byte[], byte[]> letter = hasPayload
                ? new ProducerRecord<>(
                        topic, null, key, value, List.of(record.headers().toArray()))
                : new ProducerRecord<>(topic, key, new byte[0]);
        if (!hasPayload) {
            addHeader(letter, "velocity.payload.omitted", "true");
        } else if (isCompacted && record.key() != null) {
            letter.headers().add("velocity.source.key", record.key());
        }
        addHeader(letter, "velocity.error.code", cause.getCode().getExternalName());
        addHeader(letter, "velocity.error.message", String.valueOf(cause.getMessage()));
        addHeader(letter, "velocity.source.topic", record.topic());
        addHeader(letter, "velocity.source.partition", Integer.toString(record.partition()));
        addHeader(letter, "velocity.source.offset", Long.toString(record.offset()));
        addHeader(letter, "velocity.source.timestamp", Long.toString(record.timestamp()));
        return producer.send(letter);
    }

    private static void addHeader(ProducerRecord<byte[], byte[]> letter, String name, String value) {
        letter.headers().add(name, value.getBytes(UTF_8));
    }
}
