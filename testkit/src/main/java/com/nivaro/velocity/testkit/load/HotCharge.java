package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.workload.Transaction;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The charge that all senders refund in small parts during one second. Thread-safe. */
final class HotCharge {
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private @Nullable Transaction charge;
    private long endNanos;

    /** Returns the current charge, which {@code candidate} replaces if that one's second is over at {@code dueNanos}. */
    synchronized Transaction selectCharge(Transaction candidate, long dueNanos) {
        if (charge == null || dueNanos >= endNanos) {
            charge = candidate;
            endNanos = dueNanos + DURATION_NANOS;
        }
        return charge;
    }
}
