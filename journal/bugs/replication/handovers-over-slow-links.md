# Over slow links, a failed node also moved partitions that it did not own

- **Found** in the runs on real processes for [elections on slow machines](elections-on-slow-machines.md).
- **How it showed.** With a delay of 150 ms in each direction, the kill of one node changed the owners of other nodes' partitions, which took about 3 s. It cost time only.
- **Cause.** An owner that cannot reach a voter hands over to a follower that can. It waited 100 ms for the follower to report the same failure, and the report took longer to arrive.
- **Fix.** In `Handover`, the 100 ms start once the follower has echoed the last freshness round from before the owner was outranked.
- **Test.** The four cases of `SlowGroupTest.keepsTheOwnerWhenAFollowerFails` failed before the fix. In one run on real processes with that delay, the four partitions of the other nodes kept their owners and epochs.
- **Elsewhere.** The same wait applies to every other penalty.
- **Cost.** A handover to a follower with a lower penalty starts up to one round trip later. No format changes.
