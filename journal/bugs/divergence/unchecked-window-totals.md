# A damaged window total was never detected

- **Found by** a review of the journal's known limits, and shown on real nodes by flipping one bit in a node's memory.
- **Symptom.** The replica answered a wrong sum with `stale=false` for as long as the key lived, and status was healthy.
- **Cause.** The digest covered records and window inputs, but not the tables that they fill.
- **Fix.** Two checks, because neither is enough alone.
  - *Probes* (`WindowProbes`, `KeyCursor`). The owner's digest command names the next keys of a pass over its tables, and every replica mixes its values for them
    into its digest. That covers every kind of table, whatever its layout. A command has at most 32 KiB of keys and 8,192 values.
  - *Page checksums* (`PageChecksums`). Exact sliding totals can have millions of short-lived keys, and a second set of totals for reads, which probes do not reach.
    Each page of them has a running sum, which the replica verifies in turn, also while it is idle. A replica that finds a wrong sum quarantines itself and is copied.
- **Rejected.** A hash of all tables at one offset stops the shard for as long as the scan takes. A range of key hashes is no shortcut, since each replica has its own seed.
- **Limits.** Answers before the detection can be wrong. A pass of probes takes 5 s for about 2,000 keys of a partition, or 10 minutes while it is idle.
- **Tests.** `DamagedWindowTest`, `WindowProbesTest`, and in the simulator `DivergenceTest`. Every simulated run and the processor's property tests now compare the probes too.
- **Cost.** One addition per update of a total. Up to 32 KiB of log and a few milliseconds of apply per partition every 5 s. Probes begin at feature level 2.
