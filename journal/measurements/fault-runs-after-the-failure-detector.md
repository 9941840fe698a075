# Fault runs after the failure detector

All ran on a machine with a load of 50 to 160. The two fault suites shared 8 CPUs.

| Run | Commit | Result |
|---|---|---|
| `fault-test --seed 4101 --nodes 6 --shards 1 --rate 2000 --duration 15m` | `4de9f970` | Passed with no violation, but only 11 faults ran |
| `fault-test --seed 5202 --partitions 48 --shards 2 --rate 5000 --duration 15m` | `4de9f970` | **Failed**: a restore still ran after 147 s. Not repeated |
| `FaultSuiteTest`, `OLD_AND_EMPTY_DISK` | `7d5a9b91` | **Failed** with one `POSITION_CONFLICT` and one `LOST_EVENT` after the accepted data loss. It had passed on two earlier commits |

## The restore

The files had been copied, and the restored nodes' logs were not kept. Restores of about 250 MiB took 23 s with 48 partitions and 21 s with 6, and none hung. Lack of CPU is likely, but not established.

## The audit after an accepted loss

An event that was acknowledged in epoch 2 was kept at a position of epoch 1, and an event that preceded it in epoch 2 was lost. Both were acknowledged within 1 ms of each other, 70 to 80 ms after they were sent.

This explanation comes from the report and the scenario's code; the nodes' logs were not kept. The scenario kills the later survivor first. If that node owns a partition, its log can end in an entry that no follower has.
The write is then sent again and acknowledged in the next epoch. After the other two disks are lost and the loss is accepted, the survivor's entry commits. That agrees with the manual, but `HistoryPrefix` assumes that a surviving log holds only committed entries.

The checker is unchanged. To settle this, force the case with an owner that is cut off before it is killed. If the explanation holds, the checker must accept such an attempt only after an accepted loss, in an earlier epoch, and behind every kept committed write.
