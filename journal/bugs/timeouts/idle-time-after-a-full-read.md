# An idle node refused a current write as timed out

- **Found by** an independent test of the fix of [unread binary writes](unread-binary-writes.md).
- **Symptom.** A client without send times sent exactly 2,048 bytes, and idled for longer than its next write's timeout. That write got `overloaded`.
- **Cause.** A read that fills its buffer begins a backlog. A poll without input ended one only after a suspension.
- **Fix.** `InputDelayTracker` also awaits such a poll after a full read.
- **Test.** `InputDelayTrackerTest.forgetsAFullReadIfTheNextPollFindsNoInput` failed before the fix.
- **Cost.** Two tasks of the event loop per full read of such a client.
- **Elsewhere.** No other code called `isInputDrained`.
