package com.nivaro.velocity.peers.kafka;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.StreamPartitioner;
import org.apache.kafka.streams.processor.TopicNameExtractor;
import org.apache.kafka.streams.state.Stores;

/** The process of one Kafka Streams instance. */
final class StreamsInstance {
    static final String READY_LINE = "state RUNNING";

    private StreamsInstance() {}

    /** Takes the bootstrap servers, the thread count and the commit interval in milliseconds. */
    public static void main(String[] arguments) {
        Map<String, Object> config = Topics.createClientConfig(arguments[0]);
        config.put("num.stream.threads", arguments[1]);
        config.put("commit.interval.ms", arguments[2]);
        config.put("application.id", "authorization");
        config.put("processing.guarantee", StreamsConfig.EXACTLY_ONCE_V2);
        config.put("replication.factor", ZONES.size());
        config.put("poll.ms", 1);
        config.put("producer.linger.ms", 5);
        config.put("producer.batch.size", Topics.BATCH_BYTES);
        config.put("producer.retry.backoff.ms", 1);
        KafkaStreams streams = new KafkaStreams(createTopology(), new StreamsConfig(config));
        streams.setStateListener((state, _) -> System.out.println("state " + state));
        streams.start();
    }

    @SuppressWarnings("removal") // The only abstract method of StreamPartitioner is deprecated.
    private static Topology createTopology() {
        List<String> answerTopics = ZONES.stream().map(Topics::getAnswerTopic).toList();
        TopicNameExtractor<Long, byte[]> topicExtractor =
                (_, answer, _) -> answerTopics.get(answer[Topics.ANSWER_ZONE_OFFSET]);
        StreamPartitioner<Long, byte[]> partitioner = (_, _, answer, _) ->
                Optional.of(Set.of(ByteBuffer.wrap(answer).getInt(Topics.ANSWER_PARTITION_OFFSET)));
        Topology topology = new Topology()
                .addSource("source", new LongDeserializer(), new ByteArrayDeserializer(), Topics.CHARGES)
                .addProcessor("authorize", AuthorizeProcessor::new, "source")
                .addSink(
                        "sink",
                        topicExtractor,
                        new LongSerializer(),
                        new ByteArraySerializer(),
                        partitioner,
                        "authorize");
        for (String name : List.of(AuthorizeProcessor.CARD_STORE, AuthorizeProcessor.ID_STORE)) {
            topology.addStateStore(
                    Stores.keyValueStoreBuilder(
                            Stores.inMemoryKeyValueStore(name), Serdes.ByteArray(), Serdes.ByteArray()),
                    "authorize");
        }
        return topology;
    }
}
