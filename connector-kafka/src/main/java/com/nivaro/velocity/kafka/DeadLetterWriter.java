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
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;

/** Copies rejected records to the dead-letter topic, with their origin and cause in headers. */
final class DeadLetterWriter {
    private static final int MAX_PENDING_COUNT = 4_096;
    private static final long MAX_PENDING_BYTES = 16L << 20;

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final ArrayDeque<DeadLetter> pendingLetters = new ArrayDeque<>();
    private long pendingBytes;

    private record DeadLetter(
            ConsumerRecord<byte[], byte[]> record, VelocityException cause, Future<RecordMetadata> result) {}

    DeadLetterWriter(Producer<byte[], byte[]> producer, String topic) {
        this.producer = producer;
        this.topic = topic;
    }

    /** Returns about how much memory {@code record} retains. */
    static int getByteCount(ConsumerRecord<byte[], byte[]> record) {
        int byteCount = record.serializedKeySize() + record.serializedValueSize();
        for (Header header : record.headers()) {
            byteCount += header.value() == null ? 0 : header.value().length;
        }
        return Math.max(byteCount, 0);
    }

    void sendRecord(ConsumerRecord<byte[], byte[]> record, VelocityException cause) {
        ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(
                topic,
                null,
                record.key(),
                record.value(),
                List.of(record.headers().toArray()));
        pendingLetters.add(new DeadLetter(record, cause, sendWithCause(copy, record, cause)));
        pendingBytes += getByteCount(record);
        if (pendingLetters.size() >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES) {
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

    private void waitForLetter(DeadLetter letter) throws ExecutionException, InterruptedException {
        try {
            letter.result().get();
        } catch (ExecutionException exception) {
            if (!(exception.getCause() instanceof RecordTooLargeException)) {
                throw exception;
            }
            // A record that the dead-letter topic cannot hold would otherwise block its partition for ever.
            ProducerRecord<byte[], byte[]> reference = new ProducerRecord<>(topic, new byte[0]);
            addHeader(reference, "velocity.payload.omitted", "true");
            sendWithCause(reference, letter.record(), letter.cause()).get();
        }
    }

    private Future<RecordMetadata> sendWithCause(
            ProducerRecord<byte[], byte[]> letter, ConsumerRecord<byte[], byte[]> record, VelocityException cause) {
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
