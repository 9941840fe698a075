# Completing the replicas that release 0.4.0 has left incomplete

## Problem

A [catch-up of 0.4.0](catch-up-proof.md) could leave a replica without some outcomes, bindings, updates or key state, with its peers' digest. Nothing on its disk says so.
Two replicas can lack the same records, or each other ones, and an incomplete owner may have decided again. The upgrade must find and repair this while the cluster serves.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Compare one sum per replica, and replace the odd one | It needs checkpoints at one entry and at one stage of purging and expiry. The majority can be the wrong side, and a replacement discards what only the loser has |
| Copy each peer's files, and merge them locally | Twice the whole store over the network and on disk, also where nothing is missing |
| Only search the feed for gaps | It finds no update, binding or key state, and a purged guarded append leaves a gap too |
| **Each replica adds what any other has and it lacks (chosen)** | |

## Finding the differences

All replicas store the bindings, the outcomes and the updates of a stream in the order of their puts. Each cuts them into chunks after every record whose hash is a multiple of 256, as deduplicating
backup tools do. The replica sends the hashes of its chunks, gets the records of the peer's other chunks, and looks those up. A later checkpoint, a purge, expiry or a repeated record
only make a few more chunks differ, so the two ends need no common position. The replica's checkpoint must merely be at or after the peer's.

Key state has no such order, because checkpoints and compaction drop replaced values. The peer sends all of it, and one scan removes what is equal.
A result that exceeds a 32nd of the heap, or 64 MiB, is asked for again in two halves by the hash of the key.

First versions of events are not compared. They were chosen by their own offsets, which none of the three bugs changed, and skipping them makes the scans cheap.
Neither are the answers for `exclude_current`, which expire within a day.

## Which value is the newer

An update and a key state have no position. These ideas were dropped on paper:

- **The sort key of the block** is wrong in just the affected stores, and compaction moves old values to new blocks.
- **The order of the versions** fails for key state: the value before the lost one is often replaced within the same checkpoint of the complete replica, so it never had both.
- **Any later outcome** shows the state after it, but a decline by an incomplete owner shows the stale state, and would spread it.

So the **last approved decision that updates the key** decides: its outcome has an offset and the values after it. If it follows the peer's checkpoint, the own value is newer. Otherwise the value that
equals the outcome's wins. If neither does, or a later outcome [may have expired](../bugs/replication/outdated-state-after-a-late-guard.md), the key is reported. A value is appended only if no checkpoint has changed it meanwhile.
Missing outcomes are inserted by rewriting the partition's permanent segments, because an export reads them in the order of the log.

## A copy of files

Merging the old store into a copy before it is installed would delay each copy by two scans, while writes may wait for it. The old segments are kept by hard links instead, and merged in the background like a peer's.
Until then the replica answers no peer's query, so nobody takes its records for all that it has.

Records from a sender that is not known to be complete also take that mark from the receiver. The first version kept it, but the sender's compaction can move an outdated key state into the tail, where it has a valid checksum.

## What cannot be repaired

After the merges, each replica searches its own records:

| Finding | Evidence |
|---|---|
| An idempotency key was decided twice | Two feed records, or two different bindings, have it |
| No replica has an outcome | The feed lacks a number, in a stream without guarded appends |
| An event lacks an update | It has fewer later versions than approvals that update it. Either no replica has the update, or this one lacked it when a later decision was made, perhaps as the owner |
| Key state lacks an update | It differs from the last outcome that updates it, in a field that only decisions on a key update |

The third is cautious: it also reports a follower that lacked the first of two partial refunds, where nothing was paid twice. The stores do not say who was the owner.

A finding is logged and stops the partition's decisions like a restore, so `restore accept` and its alert serve for it. A store is marked as complete only once its finding is in the log.

## Before the upgrade is finalized

The repair writes only ordinary records, so it runs as soon as a peer's handshake shows the new build, and a rollback stays possible. Waiting for `upgrade finalize` would have left double refunds possible for days.
Below level 4 nothing can be logged, so each start repeats the work, and a finding stops decisions only where the owner has made it. A file keeps the finding, which release 0.4.0 deletes.

## Limits

- Between a node's start and the end of its comparison, an incomplete owner can still decide wrongly. The audit then reports that.
- A gap that all replicas share is not found in key state that a guarded append or a decision on an event updates, in bindings, or in the feed of a stream with guarded appends.
- A node that still runs 0.4.0 and has missed the log replaces its store without keeping it. An independent test so lost the last copy of 138 updates, with two incomplete peers; the audit reported them.
  Refusing such a receiver would leave every mixed cluster with two replicas until that node is upgraded, so the manual says to start a node that is down with the new release.
- A decision on outdated key state gives all replicas the same new value, and is not found.
- The audit waits until every peer has been merged, so nothing is reported while one is down.
- A move does not wait for the comparison, so the operator should not drain or replace a node until `unreconciled_replica_count` is 0.
- Spilled deltas are not compared. A destination gets them from any replica that has them, and the status reports the backlog until then.

## Results

Real nodes of 0.4.0 with 24 partitions, of which one had missed two purges, answered up to 689 lookups of acknowledged refunds with 404. After a rolling upgrade that node had added 2,022 records within 30 s of the first restart,
and its peers none. Before the finalization every lookup was right, and no retry was approved again.

| What 0.4.0 had done | After the upgrade |
|---|---|
| One node lacked 419 updates | It added 419 records, and no second refund was approved |
| One node lacked outcomes, and approved 182 retries again | All three replicas reported 182 idempotency keys in five partitions |
| One node lacked updates, and approved 149 second refunds | It reported the 298 approvals of those charges, and added the 145 other updates |

The time of a comparison was not measured on a large store.
