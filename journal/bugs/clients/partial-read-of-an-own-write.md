# A partial read omitted the client's own write

**Found** by an independent check of random histories on real processes.

**Symptom.** With `readYourWrites`, and its zone cut off for 0.5 s, a client's partial reads without a staleness bound lacked its acknowledged event (122 of 938). They were labelled, but those with a bound had the event.

**Cause.** The client sent its offsets only with a staleness bound. Its second read after the loss of an own write also stayed partial.

**Fix.** A partial read of a secondary key carries the offsets too, and that second read needs every source.

**Test.** Both cases of `ReadTest.allowsAPartialAnswerOnlyWithTheOwnOffsets` failed before. The finder's script and its control pass on real processes.

**Cost.** Such a read waits, or ends with `position_not_reached`, while an own write is in a missing source and has not arrived, or [the replica cannot tell after a restart](partial-read-after-a-restart.md).

**Elsewhere.** No other read can be partial.
