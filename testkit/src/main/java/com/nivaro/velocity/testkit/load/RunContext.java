package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.History;

/** What every request of a run needs. */
record RunContext(
        Workload workload,
        RunClock clock,
        TransactionSource transactions,
        KeySpace keys,
        History history,
        LatestAnswers latestAnswers) {}
