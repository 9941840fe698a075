# Totals of secondary keys after accepted data loss

## How it showed

The manual listed it as a consequence of `accept-data-loss`, and an independent test confirmed it on six nodes. After one replica set had lost its disks, merchant totals counted
lost events, counted them twice once they were sent again, or lacked stored ones, all with no label.

## Cause

A source and its destinations go back by different amounts. A destination skipped the deltas that it had lost, and accepted a source's new timeline, without recording either. It
learned of that timeline only with the next event for it.

## The fix

| Case | Detection |
|---|---|
| The source has lost deltas that the destination applied | The first command of a timeline sends an empty delta to every partition. It names the last kept delta, which the destination compares with its own count |
| The destination has lost deltas that the source trimmed | Its owner logs `MARK_INEXACT` before the command that skips them |

Either marks every column of the destination's secondary keys. Its aggregates are `incomplete` until their windows have passed the log time of the mark, plus the 10 s that
an event can be ahead. A destination that agrees with all sources gets no label. A source proves no round before it has applied that first command, and a read waits
for the announced delta, so no current answer precedes the label. A column that is added later is backfilled from the stored events, and is exact.

Subtracting the lost events is impossible, since nothing remembers them. An automatic rebuild would take the aggregate from all partitions, and cannot restore one whose window exceeds the retention.

## Evidence

`AcceptedDataLossTest` covers both cases, a loss that changes no total, and a restart from checkpoints; its random runs and the simulator's last phase require
totals that are exact or labelled. On six real nodes, none of 60 merchants now has an unlabelled mismatch.

## Cost

The label is in answers only, and not in `schema show`: no backfill removes it, and no pending version waits for it. A lost backfill batch sets it too.
A `lifetime` aggregate stays `incomplete` on such a partition until an operator removes it and adds it again. Two commands, a delta type and checkpoint version 6 need the
second feature level, so a loss that is accepted before the upgrade is finalized gets no label.
