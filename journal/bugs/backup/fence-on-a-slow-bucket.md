# A fence never overtook a follower at a real bucket's latency

**Found by** a review of the design, and shown by two independent tests.

**Symptom.** At 40 ms per request, `restore --fence-running` printed nothing for 60 s while the old cluster went on paying. A second follower never took over either.

**Cause.** A claim advanced by one number for four requests, and the follower by one for each. All tests used a bucket without latency.

**Fix.** The follower pauses for a [takeover request](../../design/takeover-of-an-archive.md), and no start lists the whole log.

**Tests.** `ArchiveTakeoverTest.fencesAFollowerThatWinsEveryRace`, `LogListingTest`, and `BucketBackupTest` at 200 ms per request.

**Cost.** One more read per object. A claimer that is killed after its request pauses the archive for 5 s.
