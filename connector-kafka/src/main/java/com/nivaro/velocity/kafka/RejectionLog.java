package com.nivaro.velocity.kafka;

import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Logs the origin and the cause of rejected records: the first few of each interval, and then how many there were. */
final class RejectionLog {
    private static final int MAX_LINES_PER_INTERVAL = 20;
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final ConnectorLog log;
    private long rejectionCount;
    private long intervalEndNanos = System.nanoTime();

    RejectionLog(ConnectorLog log) {
        this.log = log;
    }

    void logRejection(ConsumerRecord<byte[], byte[]> record, VelocityException cause) {
        if (++rejectionCount <= MAX_LINES_PER_INTERVAL) {
            log.writeLine("rejected offset %s of %s-%s: %s: %s"
                    .formatted(
                            record.offset(),
                            record.topic(),
                            record.partition(),
                            cause.getCode().getExternalName(),
                            cause.getMessage()));
        }
    }

    void endIntervalIfDue() {
        if (System.nanoTime() - intervalEndNanos >= 0) {
            endInterval();
        }
    }

    void endInterval() {
        if (rejectionCount > MAX_LINES_PER_INTERVAL) {
            log.writeLine("rejected %s more records; the dead-letter topic has their causes"
                    .formatted(rejectionCount - MAX_LINES_PER_INTERVAL));
        }
        rejectionCount = 0;
        intervalEndNanos = System.nanoTime() + INTERVAL.toNanos();
    }
}
