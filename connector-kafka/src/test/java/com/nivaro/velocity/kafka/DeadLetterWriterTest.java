package com.nivaro.velocity.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class DeadLetterWriterTest {
    private final VelocityException cause = new VelocityException(ErrorCode.INVALID_INPUT, "malformed");

    private Function<ProducerRecord<byte[], byte[]>, @Nullable KafkaException> findRefusal = _ -> null;
    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                @Override
                public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> letter) {
                    KafkaException refusal = findRefusal.apply(letter);
                    return refusal == null ? super.send(letter) : CompletableFuture.failedFuture(refusal);
                }
            };
    private final DeadLetterWriter writer = new DeadLetterWriter(producer, "dead", false);

    @Test
    void givesKeysToOversizedAndKeylessLettersInACompactedTopic() {
        findRefusal = letter -> letter.value().length > 10
                ? new RecordTooLargeException()
                : letter.key() == null ? new InvalidRecordException("no key") : null;
        writer.sendRecord(new ConsumerRecord<>("charges", 1, 7, "a".getBytes(UTF_8), new byte[11]), cause);
        writer.sendRecord(new ConsumerRecord<>("charges", 1, 8, null, new byte[3]), cause);
        writer.sendRecord(new ConsumerRecord<>("charges", 1, 9, "b".getBytes(UTF_8), new byte[4]), cause);
        writer.waitUntilDurable();
        assertThat(producer.history())
                .map(letter -> new String(letter.key(), UTF_8) + " " + letter.value().length)
                .containsExactly("charges-1@7 0", "charges-1@8 3", "b 4");
    }

    @Test
    void keepsCompactionFromReplacingALetterByALaterOneWithItsKey() {
        DeadLetterWriter compacted = new DeadLetterWriter(producer, "dead", true);
        for (int offset = 7; offset <= 8; offset++) {
            compacted.sendRecord(new ConsumerRecord<>("charges", 1, offset, "a".getBytes(UTF_8), new byte[3]), cause);
        }
        assertThat(producer.history())
                .map(letter -> new String(letter.key(), UTF_8))
                .containsExactly("charges-1@7", "charges-1@8");
        assertThat(producer.history())
                .map(letter -> new String(
                        letter.headers().lastHeader("velocity.source.key").value(), UTF_8))
                .containsOnly("a");
    }

    @Test
    void keepsCompactionFromRemovingTheLetterOfATombstone() {
        new DeadLetterWriter(producer, "dead", true)
                .sendRecord(new ConsumerRecord<>("charges", 1, 7, "a".getBytes(UTF_8), null), cause);
        assertThat(producer.history().getFirst().value()).isEmpty();
    }

    @Test
    void repeatsALetterThatSharedABatchWithAnInvalidOne() {
        var refusals = List.of(new KafkaException("part of a batch with invalid records"))
                .iterator();
        findRefusal = _ -> refusals.hasNext() ? refusals.next() : null;
        writer.sendRecord(new ConsumerRecord<>("charges", 1, 7, null, new byte[3]), cause);
        writer.waitUntilDurable();
        assertThat(producer.history()).hasSize(1);
    }

    @Test
    void failsAtTheFirstSendThatTimesOut() {
        findRefusal = _ -> new TimeoutException("no metadata");
        assertThatThrownBy(() -> writer.sendRecord(new ConsumerRecord<>("charges", 1, 7, null, new byte[3]), cause))
                .hasMessageContaining("no metadata");
    }
}
