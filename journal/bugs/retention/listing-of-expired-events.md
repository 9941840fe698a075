# A listing returned expired events

**Found** by an independent test of the clients.

**Symptom.** On an idle partition, a listing with `stale: false` had events that had expired up to 5.2 s before its `as_of`. A read by id missed them.

**Cause.** The listing filtered by log time, but reported the clock as `as_of`. Filtering by the clock would be wrong too, because the next entry can lengthen the retention.

**Fix.** A page with an event that has expired at its `as_of` is discarded. The replica asks the owner to log the time, and repeats the listing as of its log time.
The second answer does not use the clock again, because a busy key has an event that expires in every few milliseconds, and would be repeated until its timeout.
A bounded-stale listing that has no owner is answered at log time, with the larger staleness, like a read by id.

**Test.** `EventListTest.listsExactlyTheEventsThatAreRetainedAtTheTimeOfTheAnswer`.

**Cost.** Such a page is read twice, and can wait for one commit. Other pages cost the same.
