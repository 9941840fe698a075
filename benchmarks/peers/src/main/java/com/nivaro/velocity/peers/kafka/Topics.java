package com.nivaro.velocity.peers.kafka;

import java.util.HashMap;
import java.util.Map;

/**
 * What clients and stream processors agree on.
 *
 * <p>A charge has the card as its key. Its value is the request number (8 bytes), the client's zone index (1), the id
 * (16), the amount (4) and the merchant (8). Its answer goes to the partition with the same number in the topic of that
 * zone, so that each partition has one transactional producer. The answer has the request number as its key. Its value
 * is the count (8), the spend (8), the zone index (1) and the partition (4).
 */
final class Topics {
    static final String CHARGES = "charges";
    static final int CHARGE_BYTES = 37;
    static final int ANSWER_BYTES = 21;
    static final int ANSWER_ZONE_OFFSET = 16;
    static final int ANSWER_PARTITION_OFFSET = 17;
    static final int BATCH_BYTES = 128 << 10;

    private Topics() {}

    static String getAnswerTopic(String zone) {
        return "answers-" + zone;
    }

    static Map<String, Object> createClientConfig(String servers) {
        return new HashMap<>(Map.of("bootstrap.servers", servers, "enable.metrics.push", false));
    }
}
