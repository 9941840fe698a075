package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.History;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;

/** What every request of a run needs. */
record RunContext(
        Workload workload,
        RunClock clock,
        TransactionSource transactions,
        KeySpace keys,
        History history,
        LatestAnswers latestAnswers,
        Retention retention,
        HotCharge hotCharge) {}
