# An event that a read missed returned with a longer retention

- **Found by** an independent review of the read path.
- **Symptom.** An event reached its retention while a longer one was being committed. A read in that interval did not find it, and later reads did.
- **Cause.** A read expired events at its `as_of`, which can exceed the time of an entry that the replica has not applied yet.
- **Fix.** A read of an event that has expired by `as_of`, but not by log time, waits until the log decides. Its replica asks the owner for an entry (`LOG_TIME_REQUEST`), at most every 10 ms.
- **Test.** Four cases of `ExpiringEventReadTest` failed before the fix. They replace an expected failure of `ReadDuringSchemaChangeTest` that required an immediate answer.
  On real processes the interval is about a millisecond, and four such changes under reads showed it neither before nor after the fix.
- **Cost.** On an idle partition, a read in the 5 s after its event's expiry can take one commit. If no entry comes in time, it ends with `no_quorum`: on a replica that is cut off
  for longer than the read's staleness bound, and on a follower before `upgrade finalize`, because an owner of 0.2.0 does not know the request.
- **Elsewhere.** Appends, decisions and the feed expire events by log time only.

| Rejected | Why |
|---|---|
| Reads expire events by log time without waiting | On an idle partition, expired events are found for up to 5 s |
| The old retention applies for 6 s after the change | It deletes events that the new one should keep |
| Reads of events wait while the node knows a newer retention | A follower can learn of the version after the owner has logged it |

## Replicas that are cut off, and failovers

Both were found by an independent test of that fix on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| Without a majority, bounded-stale reads of such an event timed out, and the client then throttled the partition's other reads | They waited for an entry that could not commit | Without an owner, or after half of its timeout, the read is answered at log time. Its staleness includes that interval, and must be within its bound |
| After a failover of an idle partition, a default read found an event that had expired | Reads expired events at most 6 s beyond log time, and a new owner postpones its first entry | The read waits for an entry however far `as_of` is ahead |

`ExpiringEventReadTest.answersABoundedStaleReadAtLogTimeWhileItIsCutOff` and `ReadDuringSchemaChangeTest.delaysTheReadOfAnEventThatExpiresLongAfterTheLastEntry` failed before.

## An outage was counted twice

- **Found by** an independent test of the answer at log time, on four real processes.
- **Symptom.** A replica without a majority still knew cluster time through another partition. It reported twice its staleness for such an event, so reads failed from half their bound.
- **Cause.** The staleness was the age of the proof plus the interval from log time to cluster time. While cluster time advances, both contain the outage.
- **Fix.** It is the greater of the age of the proof and the age of log time. The latter includes up to 1 s by which old samples can delay cluster time.
- **Test.** Two cases of `ExpiringEventReadTest.countsAnOutageOnceInTheStaleness` failed before. On real processes, every read with a bound of 30 s now succeeds during an outage of 25 s.
- **Cost.** The last entry of an idle partition can be 5 s older than the last proof. Reads of such an event therefore time out up to 6 s earlier than the others, which the client can then throttle.
