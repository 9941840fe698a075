# The deterministic simulator

## Problem

The failures that matter need three or four events within a few milliseconds, such as a commit, a wiped disk and a cut. Real
processes reach perhaps one fault a second and cannot repeat a run. `docs/internals/simulator.md` describes the result.

## Choices

| Question | Chosen | Why not the alternative |
|---|---|---|
| What runs for real | `Shard` and everything below it, through the client protocol | Raft alone would miss latches, checkpoints, the outbox and read proofs |
| What the model knows | Only requests and responses, plus which log entries each disk has synced | Reading the replicas' state would share their mistakes |
| When a request counts as sent and answered | When it reaches the node, and when the response leaves | Client-side times are later and earlier by the network delay, which hides small violations |
| Checking order | By the reported positions, after all writes are resolved | A search for a linearization is exponential, and unnecessary when every answer has a position |
| Run length | 2.5 s, with a burst of requests around each fault | Steady traffic would leave most faults with nothing in flight |

## Result

At commit `463196a`, seeds 1 to 100,000 passed in 128 s on 8 threads of a shared 32-core machine (781 seeds/s; earlier runs under
more load made 177 to 608). They held 834,367 faults, 45,202 wiped and 45,122 restored disks, 758,888 ownerships, 135,244 checkpoint
transfers and 31 million checked answers.

No seed has failed on the product's code, which was not expected and says little by itself. The defects below are the evidence
that the checks can fail.

Seeds 1 to 100,000 passed again at `29dd07c`, and at `4308bb1` (834,367 faults, 135,569 checkpoint transfers).

With clock faults, paired disk faults, clean reboots and storage failures, a run is about seven times slower (110 to 156 seeds/s on 8 cores). At `192eb13b`,
3 of 115,000 seeds failed `P6_STALENESS_BOUND`, all from [one cause](log-time.md). After its fix the same seeds passed at `b9b08fa4`: 1,000,001 to
1,100,000, and 10,000 with moves, 3,000 with schema changes and 2,000 with both. The first sweep of the 100,000 had about 62,000 suspensions for a clean
reboot, 12,000 disks restored after a shutdown, and 14,000 pairs of an old and a wiped disk.

## Deliberate defects

Each was introduced alone at the same commit, and run from seed 1 until about 10 seeds had failed, or 5,000 had passed.

| Defect | First failing seed | Caught by | Also, in later seeds | Failing share |
|---|---|---|---|---|
| **A follower acknowledges before fsync** | 1 | `P2_DURABLE_IN_TWO_ZONES` | | 16 of 17 |
| **The owner answers a read without a follower's confirmation** | 25 | `P6_STALENESS_BOUND` | `P6_REAL_TIME_ORDER` | 10 of 236 |
| **An unverified replica votes** | 13 | `LIVENESS` | `P6_ONE_OWNER_PER_EPOCH`, `P1_ONE_EFFECT_PER_EVENT`, `P1_ONE_OUTCOME_PER_KEY` | 12 of 81 |
| **A delta is repeated when batches overlap** | 2 | `P3_EXACT_MERCHANT_VALUES` | | 12 of 23 |
| **A decision skips the idempotency check** | 1 | `P1_ONE_OUTCOME_PER_KEY` | | 17 of 17 |
| An append skips deduplication | 1 | `P1_ONE_EFFECT_PER_EVENT` | | 17 of 17 |
| The owner counts itself before fsync | 3 | `P2_DURABLE_IN_TWO_ZONES` | | 14 of 24 |
| A new owner proves rounds before it commits in its epoch | 4 | `P6_REAL_TIME_ORDER` | `P6_STALENESS_BOUND` | 11 of 29 |
| A consistent disk is trusted after a reboot | 12 | `LIVENESS` | `P3_ACKNOWLEDGED_IS_STORED`, `P6_STALENESS_BOUND` | 10 of 157 |
| Verification does not wait to catch up | 12 | `LIVENESS` | P2, P4, P6 | 10 of 146 |
| Acknowledgements of an unverified replica count | 25 | `LIVENESS` | P1, P2, P6 | 11 of 384 |
| An answer to an old nonce is accepted | 100 | `LIVENESS` | P2, P3 | 10 of 2,897 |
| A round number from before a restart is accepted | 258 | `P6_STALENESS_BOUND` | `P6_REAL_TIME_ORDER` | 10 of 2,194 |
| The owner keeps a replica's acknowledgements after its nonce | none in 5,000 | | | |
| A candidate keeps a replica's vote after its nonce | none in 5,000 | | | |
| A verified replica votes in the epoch that it adopted | none in 5,000 | | | |

A lost commit can show as `LIVENESS`: a replica whose committed entries are contradicted stops following, and the history is
checked only once all nodes serve. The last three defects have directed tests in `VerificationTest` instead.

## A wrong guess

Overlapping simple faults were expected to reach every case. They did not. With only those, three defects passed 1,500 seeds
(unverified acknowledgements, old nonces, old round numbers), and the unconfirmed read failed only 4 of them, first at seed 352:
CheckQuorum deposes a cut-off owner before its successor is elected, and a paused one hears the news as it resumes. Two faults were
added, and give the figures above: an owner that resumes with no news of its successor, and the replay of frames from before a restart.

## The real store on a simulated file system

The store's own tests killed a process, which keeps the page cache, so none could notice a missing fsync. The simulator replaced the store with maps.

| Question | Chosen | Why not the alternative |
|---|---|---|
| The file system | A small `java.nio` provider | Jimfs was considered and not tried. It has no notion of unsynced state, so the wrappers of its paths and channels, and a durable copy of every file and directory, would be the same code |
| What an fsync promises | Only the file's content, or the directory's names | The ordering of ext4 would hide a missing fsync of a directory |
| Transfers | The real sender on a virtual thread, joined by pipes whose writes never wait or fail | The protocol is blocking code on both ends. With bounded pipes, the point at which a sender fails would depend on timing |
| A crash inside a checkpoint of a cluster run | When a process ends, its pending updates run until a random system call | Letting the file system stop the node would bypass the fault injector's rules for which machines may reboot |
| Damaged bytes | Only in `StoreCrashTest` | A reset replica is a lost disk, of which a cluster run allows one at a time |
| Sizes | Seeded and tiny, through `HistoryOptions` | A merge has several steps only above 33 million entries, and key state is compacted only above 100,000 records |

### Faults found

Each has a directed test in `RepeatedOperationTest`, which failed before the fix.

| Fault | Found by | Fix |
|---|---|---|
| A start was killed between renaming a new partition directory and syncing its parent. The next start did not sync it, so a power loss removed the partition with its acknowledged checkpoints, and no damage was reported | 1 of the first 751 seeds | Every open syncs the parent |
| Without direct I/O, a transfer whose fsync had failed resumed from the cached pages, and committed a file that was damaged after a power loss | Reading the code. The first 751 seeds missed it, because a restart usually came before the next transfer. Once transfers were repeated at once, seed 50 failed with a damaged file in a received store | The receiver deletes a file whose fsync fails |

### Deliberate defects

Each call was removed alone from the source, and `StoreCrashTest` ran from seed 1.

| Removed fsync | First failing seed |
|---|---|
| Of segments, dictionaries, window segments, manifests and received files (`DirectOutputStream`) | 1 |
| Of index files | 1 |
| Of the store directory before a commit | 1 |
| Of the directory after a rename | 1 |
| Of the incoming directory | 1 |
| Of the partition directory at a start, after a killed process has renamed the manifest | 49 |

The first also failed 11 of 17 cluster runs with the real store.

### Result

After both fixes, at `618c3a8b` and `569a0b87` or the same code before it was rebased, on a loaded machine:

| Run | Seeds passed | Content |
|---|---|---|
| `StoreCrashTest` | 3,200 of 3,200 | 89,311 power losses and 10,511 reports of damage |
| `--real-store`: 2,300 plain, 450 with moves, 450 with schema changes and 250 with both | 3,450 of 3,450 | 282,149 checkpoints, and 1,849 updates that a crash interrupted. A thread ran 3 to 10 seeds/s |
