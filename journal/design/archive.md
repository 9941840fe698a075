# Buckets and the continuous archive

## The problem

A lost region cost everything since the last backup, and backups went only to a local directory, unencrypted. A refund that was approved after the backup was approved again after `restore accept`.

## Decisions

Only the chosen option of each row was built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| S3 client | AWS SDK with the JDK's HTTP client: 10 MB of jars, and every usual source of credentials | Its default Apache and Netty clients, which add jars and a second Netty. MinIO's client, which needs OkHttp and Kotlin |
| Encryption | Tink's streaming AES-GCM-HKDF, 3 MB | The server's own encryption, which gives the key to the store and does nothing for a directory |
| Who uploads | One process beside the cluster | The owners. Every node would need the store's credentials and the key, and a cut one object per partition plus a manifest, so two writes in series |
| Source of entries | Any replica's log, by index | A buffer in the source, as for a backup: a restart of either end would then need a new base |
| The cut | Barriers by kind of command, as for a backup | Logged `CUT` markers that deltas carry. They change the data path, and are needed only once a decision reads a secondary key |
| Order of writers | A conditional write of the next number | A head object with `If-Match`, which costs a second write per cut. A lease, whose safety rests on time |
| Progress | A logged command per partition and second | A message to each replica, which a restart forgets: the lag would then raise no alarm, and the log would not be kept |

Claims are never deleted. The first design pruned them, and so a follower that was paused for longer than the retention would have found its number free, and gone on after a fence.

The lock of a bucket is a lease, and at first only it kept a prune from a concurrent backup. A pruner that was paused between its renewal and its deletion then deleted a file that a later backup had reused.
`ExpiredLeaseTest` reproduced that, and two more losses: a repeated deletion removed a file that had been uploaded again under its old name, and a backup that was paused before its catalog reported success after a prune had deleted its files.

| Option | Result |
|---|---|
| List the files to delete, and never use those names again | Rejected. The lists could never be dropped, because an attempt that timed out can arrive after the prune has ended |
| New names after a takeover of the lock | Rejected. Such an attempt needs no takeover |
| Unique names, and reuse only of what a catalog names | Rejected. An interrupted backup would start from nothing |
| A [generation](../../docs/internals/backup.md#delayed-requests) for each prune, which lists the files to retain | Chosen. It is one object of about a catalog's size, and retained files are still shared |

## What real servers showed

- A failed upload left the node's download open for 10 minutes, and the fifth attempt was then refused as a conflict, without end. The command now releases the files.
- SeaweedFS can close the connection on a failed condition before it has read the body, so the 412 is lost. After any failure, the writer now reads the object.
- SeaweedFS polls a contended key's lock once per second: five keys with eight writers each took 80 s. Without contention, a conditional write takes milliseconds.
- The SDK's paginator ends at a page without a token even if the page says that it is truncated. A prune would then miss catalogs and delete their files, so the listing is paged here.

## Measurements

Single runs of `benchmarks/archive`, from empty state, with 12 partitions, a key, and SeaweedFS on the same machine. Every decision is archived.

| Run | Result |
|---|---|
| 250,000/s for 50 s, 3 nodes of 7 CPUs, before the fix below | Authorizations held: p99.9 10.8 ms, 22.8 µs, with a generator that was late. The archive fell behind and stayed so, and refunds were refused |
| All nodes destroyed at 250,000/s, three times, before the fix | The last 11.3, 63.7 and 4.5 s were lost. No acknowledged refund was lost or approved twice, and the audits passed |
| 150,000/s for 20 s on a busy machine, after the fix | Refunds: p50 124 ms, p99 304 ms, no error |
| The follower paused for 90 s at 60,000/s, `wal_size_limit: 256MiB` | The log stopped growing at 385 MiB with its spare segments. A gap and a new base followed |
| One node restores 2.1 GB in 48 partitions from the bucket, on 4 busy CPUs, before the fix | 30 and 39 s, with 33 CPU seconds, of which a third is compilation and a sixth decryption. 20 GB was not run |

**Why the archive fell behind.** The first guess was the reading of the write-ahead log. Stack samples showed AES-GCM in plain Java instead.

| JVM | Encryption |
|---|---|
| Without the optimizing compiler, as the benchmark started every command | 18 to 32 MB/s, about the log's rate |
| With it, as `bin/velocity` starts this one | 42 to 61 MB/s for the first 64 MB, and then 720 |
| With a warm-up on 40,000 small segments | 770 to 910 MB/s from the start |

At first a follower that was behind wrote no cut until it had caught up, because it used only the present barriers. The run with 63.7 s shows the cost: entries that were stored could not be restored.
It now keeps each cut until the log reaches it (`ArchiveTest.writesCutsWhileTheFollowerStaysBehind` failed before). The next limit was that one thread read, encrypted and wrote each object in turn.

**The follower's own limit.** It now reads the next object while it writes one, and the partitions [share its buffer](../bugs/backup/follower-behind-one-hot-partition.md).
To measure that without a machine for the peak, a follower was stopped during about 2 million authorizations on 48 partitions, and then caught up from the nodes' write-ahead logs into an encrypted directory. It shared 3 CPUs with the three nodes, on a busy machine. Each row is one run.

| Follower | Backlog | Between two full objects | From its launch until it is current | CPU time |
|---|---|---|---|---|
| 0.4.0 | 246 MB | 89 MB in 1.14 s: 78 MB/s | 6.5 s | 6.0 s |
| With both changes, and a profiler | 234 MB | 93 MB in 0.87 s: 106 MB/s | 6.4 s | 7.9 s |

An authorization took 100 to 120 bytes of log, so the peak needs 25 to 30 MB/s. Neither version is bound by its CPU there, and the lag of 63.7 s is explained by the two earlier causes.
What remains is the single upload to a bucket: an object takes three round trips and its transfer, so the bucket must take one stream of clearly more than 30 MB/s. These runs had no bucket, and were not at the peak.

## Archived decisions

The rule as first stated was: resume after a fenced restore of the latest cut, if every decision that updates the inputs was archived throughout the lost interval. A restore cannot see that interval, so the old cluster has to make the rule true.

| Hole | Closed by |
|---|---|
| The schema drops `durability` after the last cut, and the old cluster answers at once | Such a decision is refused until a cut has the change |
| The metadata at the cut has an archived refund, but a partition still had the older schema | Each partition judges by its own schema |
| One fence is restored twice | Decisions resume only when a follower claims the number after the fence |
| The restored cluster uses a new target, and the old one is restored again | The restored cluster inherits the archive's id, and must write an end first |

`ArchiveModel` runs the real `ArchiveClaims` against abstract clusters. With 3 clusters, 8 objects and 2 changes of the schema it has 5.0 million states and no double payment; the test suite runs 6 objects and 1 change.
Each of nine rules is needed: without it the model pays twice. Its first two counterexamples were errors of the property, which had blamed the system for a loss that an operator had accepted. It has one partition, no pruning and no bindings; `ArchiveLogTest` and `BackupEntriesTest` cover those.

The answer waits on the replica that has the request. Refusing at once and letting the client retry was rejected: the Java client takes a transient refusal for a failure of that replica, and would send authorizations to the owner.
For the same reason `archive_unavailable` is not retried within a call.

## Not built: rebuilding bindings from outcomes

A restore loses no binding, so this concerns only accepted data loss. There, each new idempotency key of an affected partition still reads every partition, through the client library ([lost bindings](../bugs/idempotency/lost-bindings.md)).
The planned job: the owner of the affected partition fences decisions, asks every partition to scan its outcomes (`StoredHistory.scanOutcomes`) for keys that hash to it, logs their bindings over any that it has, and then logs that the timeline is repaired.
It needs commands of level 3, so the present check must stay for as long as a cluster can run at level 2. The job would so far only add code, and it has to keep the eight cases in `bugs/idempotency/` about quoted and uncommitted bindings.
