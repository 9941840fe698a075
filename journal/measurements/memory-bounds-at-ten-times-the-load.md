# The heap bounds at ten times the load

Each case that had ended a node with `OutOfMemoryError` ran again on three real nodes with the default heap of 3 GiB and one shard each. The 32-core machine had a load average of 40 to 87.

| Case | Original load | This run | Result |
|---|---|---|---|
| Batch reads of 10,000 events of 15 KB | 48 callers | 480 callers for 60 s | No node exited. 3,275 requests got 429, 5 got 504, one got 200, and one had no response within the caller's 15 s |
| Appends to many partitions | 640 MiB, 96 partitions, one caller | 6,403 MiB, 480 partitions, ten callers | No node exited |
| The same | | 960 partitions | No node exited, but only 2,400 MiB were appended in 300 s. That is less than the heap, so the run shows nothing |
| A restart after failed checkpoints | 589 MiB, 12 partitions, one caller | 5,890 MiB, 120 partitions, ten callers | The node listened after 8 s, and did not exit. The run does not check that it catches up |

The Kafka connector's large records were not run at this load.

The 429s are the [documented limit](../../docs/develop/http-api.md): each response has 150 MB, and a node holds at most 256 MiB of them.

A later run sent 10,000 concurrent reads of a 1 MB answer from one Java client, twice, to nodes with 1 GiB of heap. No owner changed and no node exited; 6,036 and 9,600 reads were answered within their 20 s.
