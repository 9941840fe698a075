package com.nivaro.velocity.peers.kafka;

import com.nivaro.velocity.peers.Peer;
import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.peer.PeerClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** One zone's producer of charges and its consumers of committed answers. */
final class KafkaClient implements PeerClient {
    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(100);

    private final KafkaProducer<Long, byte[]> producer;
    private final byte zoneIndex;
    private final int partitionCount;
    private final Map<Long, CompletableFuture<Totals>> answersByRequestNumber = new ConcurrentHashMap<>(1 << 17);
    private final AtomicLong requestCount = new AtomicLong();

    KafkaClient(String servers, String zone, int partitionCount, Duration linger) {
        this.partitionCount = partitionCount;
        zoneIndex = (byte) LabTopology.ZONES.indexOf(zone);
        Map<String, Object> config = Topics.createClientConfig(servers);
        config.putAll(Map.of("acks", "all", "linger.ms", linger.toMillis(), "batch.size", Topics.BATCH_BYTES));
        producer = new KafkaProducer<>(config, new LongSerializer(), new ByteArraySerializer());
        // Loads the metadata, for which the first send would block.
        producer.partitionsFor(Topics.CHARGES);
        // With one consumer per partition, a fetch that waits for one partition does not delay the others.
        for (int partition = 0; partition < partitionCount; partition++) {
            TopicPartition assignment = new TopicPartition(Topics.getAnswerTopic(zone), partition);
            Thread.ofPlatform().daemon().start(() -> consumeAnswers(servers, assignment));
        }
    }

    @Override
    public CompletionStage<Totals> authorizeCharge(Charge charge) {
        long requestNumber = requestCount.incrementAndGet();
        CompletableFuture<Totals> answer = new CompletableFuture<>();
        answersByRequestNumber.put(requestNumber, answer);
        ByteBuffer value = ByteBuffer.allocate(Topics.CHARGE_BYTES)
                .putLong(requestNumber)
                .put(zoneIndex)
                .putLong(charge.id().getMostSignificantBits())
                .putLong(charge.id().getLeastSignificantBits())
                .putInt(charge.amount())
                .putLong(charge.merchant());
        int partition = Peer.findShard(charge.card(), partitionCount);
        producer.send(
                new ProducerRecord<>(Topics.CHARGES, partition, charge.timeMillis(), charge.card(), value.array()),
                (_, failure) -> {
                    if (failure != null) {
                        answersByRequestNumber.remove(requestNumber);
                        answer.completeExceptionally(failure);
                    }
                });
        return answer;
    }

    /** Runs until the process exits. */
    private void consumeAnswers(String servers, TopicPartition assignment) {
        Map<String, Object> config = Topics.createClientConfig(servers);
        config.put("isolation.level", "read_committed");
        config.put("auto.offset.reset", "earliest");
        config.put("max.poll.records", 10_000);
        config.put("fetch.max.wait.ms", (int) FETCH_TIMEOUT.toMillis());
        try (var consumer = new KafkaConsumer<>(config, new LongDeserializer(), new ByteBufferDeserializer())) {
            consumer.assign(List.of(assignment));
            while (true) {
                for (ConsumerRecord<Long, ByteBuffer> record : consumer.poll(FETCH_TIMEOUT)) {
                    CompletableFuture<Totals> answer = answersByRequestNumber.remove(record.key());
                    if (answer != null) {
                        answer.complete(new Totals(
                                record.value().getLong(), record.value().getLong()));
                    }
                }
            }
        }
    }
}
