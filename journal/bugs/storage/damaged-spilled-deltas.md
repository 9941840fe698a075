# One damaged copy of spilled deltas stopped the reads of secondary keys

- **Found** by an independent test of storage faults.
- **How it showed.** One bit of a source's spilled deltas flipped on one node while a second was down. The destination's secondary keys gave `no_quorum` until that node returned, although the third had the deltas.
- **Cause.** An owner fetched only from the replica that announced the deltas. The damaged one kept announcing them, and dropped each request.
- **Fix.** After ten timeouts in a row, `DeltaFetcher` asks the next zone's replica, and stays with one that answers until it lacks nothing.
- **Test.** `DeltaStreamTest.asksTheOtherReplicasWhileTheSenderDoesNotAnswer` failed without the fix.
- **Elsewhere.** This also covers a sender whose lookups hang. Subscriptions already changed their supplier.
- **Cost.** A backlog may be fetched across zones.
