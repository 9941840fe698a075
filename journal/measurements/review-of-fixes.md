# Review of the fixes for wrong answers, lost data and leaks

The faults of 0.1.0 were fixed in parallel. This review is by someone who wrote none of those fixes. It looked mainly where two of them meet, by
reading, and confirmed each defect with a test that fails without its fix.

## Defects

| Defect | Change | Test |
|---|---|---|
| A reboot certificate verified an old disk after a move | A peer in a joint configuration, or outside the voters, confirms none | `CleanRebootTest` |
| A Java client of 0.1.0 skipped outcomes after an accepted data loss | A request beyond the kept outcomes is refused, unless it says that the client resolves timelines | `ForkedFeedTest` |
| A backfill that ran while log time was set back was marked complete without the events that it had skipped | The column remembers the cutoff of the wrong time, also in its checkpoint | `TimeStepTest` |
| A node that had lost the compiled schema was accepted, and would hash and route differently | Handshakes, checkpoints and logged revisions compare hash algorithms | `NodeHelloTest`, `LostCompiledSchemaTest`, `SchemaHolderTest` |

**The certificate.** The model has no membership changes, and the code deleted a certificate when its issuer's configuration changed. That is enough if
the issuer must acknowledge the next change, which holds for one that begins while the other replica is suspended. It does not hold for a change that
has begun: the final configuration commits without a leaving voter. The rebooted replica was then verified by the new voters, and the unused certificate later
verified a copy of its disk. A replica that reboots in such a case now needs both other zones.

**The feed.** A node cannot tell a count from the lost timeline from one of the new timeline, so it refuses both. A consumer of 0.1.0 therefore stops at the
fork until it is upgraded, even if it restarts without a cursor. Refusing only a count beyond the end of the feed was rejected, because the skipping would resume
once the feed had grown. The new client sends its flag only after it has met a second timeline, since nodes of 0.1.0 refuse trailing bytes. The test sends the
request of 0.1.0; the released client itself was not run.

**The compiled schema.** No path was found that loses it today: copies of the metadata, backups, restores, compaction and rollback keep it, and a stream takes its
algorithm from the previous version. But the fingerprint covers only the text, so a loss would have been silent again. A loss that changes only the rules of a
later version, in a cluster that 0.1.0 created, is still not detected.

## The reboot rule against its model

| Rule | Code | Result |
|---|---|---|
| 1. End all activity, then suspend the marker | `RaftReplica.prepareReboot`, `Suspension` | Agrees. A suspended replica sends no deferred message either. |
| 2. The peer generates the certificate, in memory | `RebootCertificates` | Agrees. Repeating an unbound one is safe, because any verification request binds or deletes it. |
| 3. One nonce; any other request deletes it | `confirmCertificate` | Agrees, and was incomplete for moves. |
| 4. Only a replica that is not lost | `Verification.receiveResponse`, `WalRecovery` | Agrees. A lost replica drops its certificate and its suspension before it answers anything. |
| 5. A lost replica counts verified peers, and reports the best log | `isEvidence`, `createResponse` | Agrees. During a move it reports itself as lost, which is stricter. |
| The marker needs tmpfs and the boot id | `MarkerFile` | Agrees. |

The code keeps a used certificate in the hard state, where the model clears it. The peer has bound it to a nonce by then, so it cannot match again.

## Tests that were changed

Every removed or altered line of the tests of 0.1.0, and of the checkers in `simulator` and `testkit`, was read.

| Change | Verdict |
|---|---|
| The simulator's completeness check | **Weaker:** after any clock fault, an answer could stay marked as uncertain for ever. The final reads now must not be. Otherwise stricter, since it covers pending versions from the start. |
| The simulator's check of conflicts | **Weaker:** a read could be refused as a conflict. Restored. |
| No operation starts after the faults end | As strict. It concerns only a fault that 0.1.0 did not have. |
| The simulator's bounds on time and staleness | The new tolerances apply only to the new clock faults. The old excuses for a slow clock are narrower. |
| `OrderChecker` | As strict. The check of source offsets became a check of the first omitted write. |
| `LimitModel` | Still one exact result per request. |
| `WireEncodingTest` | Two truncations are now valid frames, and each has its own assertion. |
| `TlsTest` | The duplicate-id error comes after the certificate check, so it shows acceptance. |
| `MetricsTest` | It exempts one metric of the connector, which `KafkaConnectorTest` reads. |
| `ExamplesTest`, `ValidationTest`, `LifecycleTest`, `ClusterClockTest` | Stricter. |
| `WriteTest`, `VerificationTest`, `ValueHasherTest`, `NodeConfigTest` and the rest | They follow changed signatures and inputs. `ConfigurationTest` lost the assertion on a deleted method. |

With the restored checks and these fixes, 1,500 plain seeds passed, 300 with moves and 150 with schema changes.

## Read without a finding

Pending versions in checkpoints, backups and restores; retention in a pending or rolled-back version; first answers and backfills under the retention horizon;
conflicts that outlive their event; guarded appends and calendar windows after log time is set back, which are refused while the table is held.

## Not fixed

- **A timeline can be used twice.** If a partition loses the disks that knew its latest timeline, only the destinations of its deltas remember it. One
  with no running replica when the loss is accepted cannot tell, and later ignores as many new deltas as it had received. Feed cursors are safe, because their timeline
  ids are random. A counter in the cluster's metadata would close this, unless that is lost too.
- **A restored node takes the map of any running node with its configuration.** If a whole replica set is restored again while another set of the earlier
  incarnation runs, it rejoins under the old id. Decisions wait for `restore accept`, but feed cursors and deltas can skip. The metadata would have to record which partitions have served.
- **Two restored nodes can choose different ids.** They refuse each other, and no partition has a majority under both, so no answer is wrong. Writes that
  the discarded side has acknowledged are lost when it is restored again.

These three were found by reading, and not reproduced. The first two have [since been fixed](../design/metadata-loss.md).

## Second review: quarantine, partial answers and moves

Another reviewer read the changes after `90ace4f`: every removed or altered line of a test, and every changed line of the existing files in `checker`,
`simulator` and `testkit`.

| Change | Verdict |
|---|---|
| A digest mismatch no longer halts a node | **Weaker:** the halt was what failed the fault suite and the in-process tests, and the repair hid a divergence from both. Restored in `NodeSupervisor` and `InProcessCluster`. The simulator and `TestReplica` had kept the check. |
| A partial answer may exceed the staleness bound | As strict. Only a read that asked gets the exception, it must be labelled stale, and the sources that it does not name keep the bound. Neither checker requires that a named source was really unavailable. |
| The audit after a data loss takes outcomes from the feed | Justified: a lookup needs a binding that may be lost. Lookups are still compared where every event is kept. The audit is new in this range. |
| The fault suite permits no halt on damage | Stricter. |
| `PlacementTest` | As strict. Its model no longer lets a dead voter of another zone block a move, which the other two zones can commit. No assertion changed. |
| `PeerWatchdogTest` | One expectation is inverted with the product: a peer that is silent from the start is now disconnected. The live peer must still stay connected. |
| `MembershipTest` in `raft` | Stricter: one timeout of 1.5 s instead of two of 30 s. |
| `MoveRecoveryTest` compares with the last reported capacity | Justified. It differs only for a node that sends no reports, whose capacity the scheduler cannot know. |
| `close(Duration.ZERO)` in the client's tests | As strict. It is the former behaviour of `close()`, which `CloseTest` and `LifecycleTest` still call. |
| `SchemaCommandsTest` | It lost one start of all three nodes before the wipe. The other two still restart from their checkpoints, and no assertion changed. |

With another multiplier in `StateDigest`, every digest in the logs of 0.1.0 mismatches. `ReleasedDataTest` then failed only at the restored check: all three
replicas agree with each other, which ends the quarantine.

**Read without a finding.** A partial answer checks its tokens like any other, and its label covers every source. Only a replica that two independent
voters contradict is replaced, the owner grants one repair at a time, and the replica keeps its log and vote. A second fetch after a failed load passes the
index 0, but the store accepts nothing older than its manifest. A cancelled move keeps its abandoned target among the holders until the group confirms the newer target version.

**Not fixed.** These were found by reading, and not reproduced. Each needs a divergence, which no fault of the guarantees causes.

- A diverged replica answers until the next comparison. It can also be the source of deltas meanwhile, and its rebuild does not correct their destinations.
- The quarantine is not stored. A replica that restarts from a checkpoint after the last mismatch in its log answers until a peer's sample arrives, and for another
  second if only one peer is up.
- An owner still logs and answers the writes that it had admitted before its quarantine.
- A new copy of a diverged replica answers while the correct third replica is down, because nothing contradicts it.
