package com.nivaro.velocity.peers.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates the topics of {@code benchmarks/ingest} on the broker that its argument names, and sends the lines of standard input. */
public final class TopicLoader {
    private static final String TOPIC = "charges";
    private static final int PARTITION_COUNT = 6;

    private TopicLoader() {}

    public static void main(String[] arguments) throws IOException, ExecutionException, InterruptedException {
        Map<String, Object> config =
                Map.of("bootstrap.servers", arguments[0], "batch.size", 256 * 1024, "compression.type", "lz4");
        try (Admin admin = Admin.create(config)) {
            admin.createTopics(List.of(
                            new NewTopic(TOPIC, PARTITION_COUNT, (short) 1),
                            new NewTopic("dead-letters", 1, (short) 1)))
                    .all()
                    .get();
        }
        try (KafkaProducer<String, String> producer =
                        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
                BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
            input.lines().forEach(line -> producer.send(new ProducerRecord<>(TOPIC, line)));
        }
    }
}
