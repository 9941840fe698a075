# An export showed approvals that the archive lacked

**Found by** a design review of release 0.4.0.

**Symptom.** With the follower stopped, an export had a refund with `durability: archive` that no caller had been told of, and that a restore would forget and decide again. It also had events of an idle partition that a lookup no longer found.

**Cause.** The lookup and the feed asked `ArchivedDecisions` whether an outcome waits, and the export's page did not. It expired events by log time alone.

**Fix.** A page leaves out the outcomes that wait. It goes on after them, unlike the feed, because it must have every later event that was acknowledged. Like a listing, it waits for log time if one of its events has expired.

**Test.** `HistoryPageTest`. **Cost:** each page copies the offsets of at most 16,384 waiting outcomes.
