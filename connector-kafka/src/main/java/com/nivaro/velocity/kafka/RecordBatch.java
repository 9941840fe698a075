package com.nivaro.velocity.kafka;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The records of consecutive polls, and the offsets that follow them. */
final class RecordBatch {
    private final ArrayDeque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
    private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
    private long byteCount;

    void addRecords(ConsumerRecords<byte[], byte[]> poll) {
        for (ConsumerRecord<byte[], byte[]> record : poll) {
            records.add(record);
            byteCount += DeadLetterWriter.getByteCount(record);
        }
        nextOffsets.putAll(poll.nextOffsets());
    }

    void removeRecords(Collection<TopicPartition> partitions) {
        records.removeIf(record -> partitions.contains(new TopicPartition(record.topic(), record.partition())));
        byteCount = records.stream().mapToLong(DeadLetterWriter::getByteCount).sum();
    }

    /** A batch without records can still advance the offsets, past aborted records and transaction markers. */
    boolean isEmpty() {
        return records.isEmpty() && nextOffsets.isEmpty();
    }

    ConsumerRecord<byte[], byte[]> removeFirstRecord() {
        ConsumerRecord<byte[], byte[]> record = records.remove();
        byteCount -= DeadLetterWriter.getByteCount(record);
        return record;
    }

    Map<TopicPartition, OffsetAndMetadata> getNextOffsets() {
        return nextOffsets;
    }

    int getRecordCount() {
        return records.size();
    }

    long getByteCount() {
        return byteCount;
    }
}
