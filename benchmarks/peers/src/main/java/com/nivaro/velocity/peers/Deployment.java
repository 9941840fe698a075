package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.workload.Workload;
import java.time.Duration;

/** A system that runs in a zone lab. A shutdown hook removes its servers, its lab and its files. */
interface Deployment {
    ResourceMeter createMeter();

    /** Requests a snapshot {@code delay} into the measured interval of every later workload. */
    default void enableSnapshots(Duration delay) {}

    /** Applies {@code workload}, and runs {@code meter} during its measured interval. */
    StepResult.Traffic runWorkload(Workload workload, ResourceMeter meter) throws InterruptedException;
}
