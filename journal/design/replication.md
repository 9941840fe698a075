# Replication

## Problem

Each partition commits about 2,000 entries/s of 3 KB, is polled about 20,000 times/s, and must fail over within 100 ms of a kill and
250 ms of a pause. Reads in any zone need proof of freshness without a lease. The core must do no I/O, so that the simulator can run it.

## Design

- **Two messages in steady state.** An append carries entries, the commit index, the owner's freshness round and the answer to the
  follower's. An acknowledgement carries the durable index, the echo and the follower's round. A heartbeat is simply a background round.
- **One recovery path.** Every append names the entry before it. A loss, a reordering, a restart and a conflict all end in a rejection
  with a hint, from which the owner starts a new numbered session and ignores older rejections. Hints skip a whole epoch at a time.
  There is no probing state: a wrong guess wastes at most one 2 MiB window.
- **The commit index** travels alone only if nothing was sent for 1 ms. At low rates that has already passed when an entry commits.
- **A lagging follower** has its own window and one background read at a time. A follower with 32 MiB to apply asks the owner to pause.
- **Ownership** is handed over only after the owner has applied all it proposed, so a planned move leaves no unknown outcomes. It returns
  to the preferred owner after 3 s of health; the delay doubles with each return, up to 8 times ([why](fault-suite.md)).

## Measurements

These are simulated times from the three-replica test harness: 1 ms each way, and an fsync that completes within the step in which a message
arrives. Each row removes one mechanism by itself. The harness is symmetric, which is the worst case for split votes.

| Mechanism | Case | Without | With |
|---|---|---|---|
| Of two simultaneous PreVotes, only the better log or rank proceeds | Both followers see the owner's connection reset | Split vote, 250 ms | 8 ms |
| Timers count at most 40 ms of a gap between polls | All replicas pause for 5 s | One election | None |
| A round rides on every message that is sent anyway | A follower's proven staleness at 1,000 entries/s | Mean 11.5 ms, max 21 ms | 2 ms |

A silent owner is replaced after 245 ms, and a handover takes 6 ms. An idle follower's proof is 2 to 21 ms old. Under each of the 37
combinations of one-way cuts that leave one link whole, ownership settles and commits continue.

One 3 KB entry cost 6.7 to 16.6 µs of wall time for all three replicas together, harness included (four runs of 50,000 entries in one JVM, the
first two while it warmed up, on a shared machine). That is at most about 1% of a core per node for each partition, so it was not tuned.

## Considered, not built

| Option | Why not |
|---|---|
| Followers infer commits from the owner's durable index and their own | A later read elsewhere could miss what a follower has shown. [Built later](local-answers.md), with a higher read index |
| Serving stored entries from before the checkpoint that a replica started from | A checkpoint can overtake the log, so those entries may be uncommitted ones whose replacements were never synced. The cost is a checkpoint transfer when a peer is behind a freshly restarted owner's checkpoint |
| Granting a PreVote resets the voter's timer | A node that can send but not receive would then keep the other two from ever campaigning |
| More than three voters | A follower and the owner would no longer be a majority, so a follower's read would cost two round trips. The constructor refuses it |
