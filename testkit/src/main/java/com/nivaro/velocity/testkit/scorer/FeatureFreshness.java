package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Measures the secondary keys in the first answers to a sample of all calls with a feature set. Thread-safe. */
public final class FeatureFreshness {
    /** Of the sampled keys that their events have a value for: the share that was missing, and the staleness of the others. */
    public record Summary(long keyCount, double missingShare, long p50Ms, long p999Ms, long maxMs) {}

    private static final int SAMPLING_STRIDE = 7;

    private final Workload workload;
    private final KeySpace keys;
    private final ScorerModel model;
    private final Recorder stalenessMillis = new Recorder(2);
    private final LongAdder missingCount = new LongAdder();

    FeatureFreshness(Workload workload, KeySpace keys, ScorerModel model) {
        this.workload = workload;
        this.keys = keys;
        this.model = model;
    }

    /** Records the answer if its call was sent during the measurement. */
    void recordAnswer(Transaction transaction, AppendResult result, long sentNanos) {
        if (transaction.index() % SAMPLING_STRIDE != 0
                || result.isDuplicate()
                || sentNanos < workload.getMeasurementStartNanos()
                || sentNanos >= workload.getEndNanos()) {
            return;
        }
        result.features().forEach((keyName, key) -> {
            if (model.isSecondaryKey(keyName)) {
                stalenessMillis.recordValue(key.stalenessMillis());
            }
        });
        ModelEvent event = new ModelEvent(ScorerFields.createFields(workload, keys, transaction, 0), false, 0, 0, 0, 0);
        for (String keyName : result.missing()) {
            if (!Objects.requireNonNull(model.getKeys().get(keyName))
                    .findValue(event)
                    .isEmpty()) {
                missingCount.increment();
            }
        }
    }

    Summary summarizeAnswers() {
        Histogram histogram = stalenessMillis.getIntervalHistogram();
        long keyCount = histogram.getTotalCount() + missingCount.sum();
        return new Summary(
                keyCount,
                (double) missingCount.sum() / (double) Math.max(1, keyCount),
                histogram.getValueAtPercentile(50),
                histogram.getValueAtPercentile(99.9),
                histogram.getMaxValue());
    }
}
