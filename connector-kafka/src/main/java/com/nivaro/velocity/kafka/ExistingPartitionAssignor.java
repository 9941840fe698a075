package com.nivaro.velocity.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/**
 * Hides owned partitions that no longer exist from Kafka's cooperative assignor, which otherwise throws after a topic is
 * created again with fewer partitions. The consumer instantiates it by name.
 */
public final class ExistingPartitionAssignor extends CooperativeStickyAssignor {
    @Override
    public Map<String, List<TopicPartition>> assignPartitions(
            Map<String, List<PartitionInfo>> partitionsByTopic, Map<String, Subscription> subscriptions) {
        Map<String, Subscription> filtered = new HashMap<>(subscriptions);
        filtered.replaceAll((_, subscription) -> new Subscription(
                subscription.topics(),
                subscription.userData(),
                subscription.ownedPartitions().stream()
                        .filter(owned -> owned.partition()
                                < partitionsByTopic
                                        .getOrDefault(owned.topic(), List.of())
                                        .size())
                        .toList(),
                subscription.generationId().orElse(DEFAULT_GENERATION),
                subscription.rackId()));
        return super.assignPartitions(partitionsByTopic, filtered);
    }
}
