# Errors misstated the effect of a call

**Found** by an independent test of the clients, apart from the last row, which followed from the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An interrupted `erase` failed with `interrupted`, which promises no effect, and erased the card | It waited like a read | It reports `outcome_unknown` | `InterruptTest.keepsThePromiseOfItsErrorInEveryBlockingCall`, which fails for a blocking call that it does not list |
| A listing or a batch of reads whose response exceeded the budget got `outcome_unknown` | Every POST counted as a write | The route decides | `HttpProtocolTest.reportsAnUnknownOutcomeOnlyForTheDroppedResponseOfAWrite` |
| An append with mutable values was counted twice in the client's metrics | It was taken for a call with one request | It is not | `MetricsTest.recordsAnAppendWithMutableValuesOnce` |
| Just after fast clocks were corrected, a valid HTTP event could get the final refusal by a retention | Only a node's comparison of clocks made that refusal retryable | The refusal names the retention. If over 5 s of it remain by the caller's clock, it is retryable | `ClockCorrectionTest.retriesARefusalByARetentionThatHasNotPassedByTheCallersClock` |

**Cost.** None, except on the path of a refusal.

## What a resend hides

A first write can be answered as a duplicate, and a refusal can become `outcome_unknown`, when the client has sent the write twice. Neither misstates the effect, and both stay.
When an attempt gets no answer, a run in which it was logged equals one in which it was lost and an earlier call had stored the event: the stored record, and so every answer, is the same.
Telling them apart would need an id of the call in every stored event. Likewise a refusal of the second attempt says nothing about the first, which can still arrive.
