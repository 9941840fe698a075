package com.nivaro.velocity.kafka;

import com.nivaro.velocity.ingest.IngestCounts;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** What the consumer thread publishes for the metrics. */
record ConnectorStatus(IngestCounts counts, int pendingCount, long retryCount, Set<TopicPartition> assignment) {}
