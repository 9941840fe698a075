# Status stopped asking for `accept-data-loss`

**Found** when the fault suite ended with `the status has stopped asking for the operator`, on six nodes with seed 4101.

**Cause.** An empty replica asked as soon as all peers had answered, and then fetched the survivor's checkpoint, whose progress replaced the request. With 5 million events the request vanished for 8 s.
The suite's probe took any status 3 s after the first request for one that asks. A late answer of the other empty replica, whose disk is busy with copies, replaced the request too.

**Fix.** A replica asks only once no better log is left to copy. A running peer that has answered and has no better log does not change the text, however late its next answer is. The probe waits for a status that asks.

**Test.** `GivenUpNodeTest.asksForTheCommandOnlyOnceTheBestLogIsCopiedAndThenKeepsAsking` failed before.

**Cost.** The operator sees the request later, by the time of the copy. The command always waited for that copy.
