# Reaching the memory budget

## Problem

With a budget of 2,000 MiB and new cards, all three nodes refused every write, refunds included, until three more nodes were added. All replicas hold the same keys, so a handover helps no one, and long windows
do not shrink. Meanwhile 286 MiB of dictionaries stayed in memory, and nothing had announced the outage except a fixed alert at 85%.

## The order

| Memory in use | The node |
|---|---|
| 7/8 of the budget | Has unloaded its filters |
| 15/16 | Releases its dictionaries, each at its partition's next checkpoint. That is up to a fifth of the budget |
| The budget | Refuses appends |
| Half of the reserve above it | Refuses decisions |
| The whole reserve | Refuses deltas, and stops applying while a checkpoint runs |

Decisions come before appends because they add no key to a window, and what they store leaves memory with the next checkpoint. They get only half of the reserve, because no secondary key can be read without deltas.

The rule for dictionaries has no hysteresis. One that may grow again does so until the limit, and is released only above 1 MiB, so the worst case is one sealed segment per checkpoint.

The forecast leaves out filters and dictionaries. With them, the use stays flat at 7/8 while windows displace the filters, and the warning would come too late. It is no `problem:` of the status, because that would stop the
rolling restart that raises the budget.

## An elected follower

A follower that had stopped applying applied its whole log once it was elected. It now stays stopped. A handover waited for the owner to apply its last entry, so it now skips that wait for such an owner, which has proposed nothing.

None of this was measured at size. The tests are `ResourceShortageTest`, `SlowCheckpointTest` and `SegmentStoreTest.releasesItsDictionaryWhileMemoryIsShort`.
