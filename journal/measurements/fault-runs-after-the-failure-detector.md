# Fault runs after the failure detector

All ran on a machine with a load of 50 to 160. The two fault suites shared 8 CPUs.

| Run | Commit | Result |
|---|---|---|
| `fault-test --seed 4101 --nodes 6 --shards 1 --rate 2000 --duration 15m` | `4de9f970` | Passed with no violation, but only 11 faults ran |
| `fault-test --seed 5202 --partitions 48 --shards 2 --rate 5000 --duration 15m` | `4de9f970` | **Failed**: a restore still ran after 147 s. Not repeated |
| `FaultSuiteTest`, `OLD_AND_EMPTY_DISK` | `7d5a9b91` | **Failed** with one `POSITION_CONFLICT` and one `LOST_EVENT` after the accepted data loss. It had passed on two earlier commits |

## The restore

The files had been copied, and the restored nodes' logs were not kept. Restores of about 250 MiB took 23 s with 48 partitions and 21 s with 6, and none hung. [Later runs](final-checks-of-release-0.4.0.md#the-slow-restore) showed that it lacked CPU time.

## The audit after an accepted loss

An event that was acknowledged in epoch 2 was kept at a position of epoch 1, and an event that preceded it in epoch 2 was lost. Both were acknowledged within 1 ms of each other, 70 to 80 ms after they were sent.

The checker was wrong. The scenario kills the later survivor first. If that node owns a partition, its log can end in an entry that no follower has.
The write is then sent again and acknowledged in the next epoch. After the other two disks are lost and the loss is accepted, the survivor's entry commits: the survivor cannot tell it from an acknowledged one.
`HistoryPrefix` assumed that a surviving log holds only committed entries. The failed run's node logs were not kept, but `AcceptedDataLossTest` forces the case and gets the reported pattern.

The checker now accepts such an attempt only after an accepted loss, in an earlier epoch, behind every kept acknowledged write, and for a write that was acknowledged after the cut. The audit of a backup accepts none.

## `no_quorum` after a restore

`ReleasedDataTest` once got `no_quorum` instead of `restore_not_accepted` for the first refund of a restored cluster. It had not recorded the error's text.

| Attempt to reproduce it | Result |
|---|---|
| 105 restores with one refund each, at a load of 100 | None |
| About 49,000 refunds during the handovers after a start | None |
| The whole process paused, or on one CPU | None |
| One node at a time stalled for 400 ms | 26 of 5,241 refunds: "its idempotency key may be bound" |

The first guess, a race in the check of bindings, was wrong: the client retries its refusals until the timeout. The last row is [intended](../design/error-promises.md#bindings). A call whose binding step was resent cannot promise that it bound nothing,
because the delayed attempt may run after the restore is accepted. The test now accepts that one text once, requires `restore_not_accepted` of the repetition, and prints any other error.
