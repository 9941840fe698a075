package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.workload.Workload;

/** A system that runs in a zone lab. A shutdown hook removes its servers, its lab and its files. */
interface Deployment {
    ResourceMeter createMeter();

    /** Applies {@code workload}, and runs {@code meter} during its measured interval. */
    StepResult.Traffic runWorkload(Workload workload, ResourceMeter meter) throws InterruptedException;
}
