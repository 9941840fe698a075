# The apply path

Every replica applies every event, so this code counts three times. A profile of `peak.yaml` at 700,000/s showed 850 ns per event and
node outside the window store and the outbox, with no frame above 3%. An event was decoded several times, encoded into a record, a card
input and a merchant delta, and hashed about seven times. A node wrote 80 bytes of log and 44 of window inputs for it.

**All times here are from a shared machine with a load average of 25 to 110.** Equal code varied twofold between minutes, so only runs
that went on at the same time are compared. Byte counts and allocations do not depend on the load.

## Roofline

These are estimates, for one event and its delta on a 3.3 GHz core.

| Work | Amount | ns |
|---|---|---:|
| Parse the command, two fields and the delta | About 15 integers and 4 texts, 250 instructions | 25 |
| Write the record and the delta | 90 bytes, 8 integers, 200 instructions | 20 |
| Hash the record key, the card, and the merchant for its table and its partition | 4 short hashes | 25 |
| Insert into the recent index | 1 cache miss, overlapped with others, and 20 bytes cleared | 20 |
| Copy and checksum the record and the input | 90 bytes in bulk | 10 |
| Answer a third of the events | | 10 |
| **Total** | | **110** |

## Result

`ApplyBenchmark owner 6000000 64`, two runs of each version at once. "Apply" includes the window store, which was redesigned at the same
time. "Outside the windows" is from a profile of the whole run, so it includes warm-up, the outbox and the hash of each window key.

| ns per event | Before | After |
|---|---|---|
| Apply | 976, 1,225 | 862, 912 |
| Outside the windows | 636, 654 | 481, 498 |
| The owner's lookup among recent records | 136, 166 | 45, 48 |
| Fetching, validating and logging a delta, on the owner | 71, 88 | 106, 112 |

**The target of 300 ns is not shown.** The gain outside the windows is a quarter. The profile is still flat: the largest parts are the
delta and its run (20%), the recent records (13%), parsing and hashing keys (11%), the answer (8%) and the primary key's operands (8%).
What remains is the instruction count of generic code. The next design to try is a decoder per stream that keeps its cursors in local
variables and works on columns of a whole group of rows.

| Bytes per event | Before | After |
|---|---:|---:|
| Log, without entry headers and with runs of 21 deltas | 74.4 | 65.1 |
| Card input | 27 | 0 |
| Merchant input, computed from its format | 19 | 15 |

## Each change

| Change | Own gain |
|---|---|
| Varints of one word; records copied, checksummed and indexed per entry; field values that need no reset; a presized index | 426 to 365 ns outside the windows, and 741 to 619 at a higher load. They were measured together |
| One hash per key in the owner's lookup, with a prefetch | 113 to 36 ns |
| The append's time relative to its entry | 5 bytes of log |
| No card input; inputs written in place and checksummed per entry | 619 to 568 ns, together with the new outbox and the window store's new hash |
| A delta's time relative to a base | 4 bytes of log and 4 of checkpoint. The owner now encodes each delta again; the table above has that cost with that of the new delta runs |
| Splitting index tables eight ways; one completeness check per answer | Within noise: 524 and 526 ns on a follower |

The digest mixes two CRC-32C values per entry, one of the records and one of the inputs. A streaming checksum does not depend on where a
replica's blocks end. Replicas that upgrade from 0.1.0 have checkpoints at different offsets, so the digest stays 0 until the first
command that 0.1.0 cannot have logged, and that release's digest commands have no effect. The entries of 0.1.0 that a start replays are
therefore no longer compared.

## Replaying events instead of inputs

If all columns of a primary key are exact sliding counts and sums, its events get no input. The checkpoint lists ranges of offsets, each
with its event count, and a start scans them in the history store. A count that the store cannot match is damage. A schema change ends
the range, corrections remain inputs, and the store keeps the events while a range needs them. A stream whose retention is shorter than
its window keeps its inputs, so that no window keeps whole events beyond their retention.

**This makes the start slower.** `WindowReplayBenchmark DIRECTORY events|inputs 3000000` restores 1.5 million cards from the real store:

| Source | CPU ns per event | MB on disk |
|---|---|---:|
| Inputs | 239 to 319 | 213 |
| Whole events, under a profiler | 785 to 913 | 133 |
| Events without ids and strings | 603 to 698 | 124 |

Of the last row, 30% is the window store. The rest rebuilds each record's bytes from columns and parses them again. A scan that hands
over the columns of time, key and numbers would remove most of that. It was built later, and gained [less than expected](restart.md); the
benchmark has had other arguments since. The merchant's inputs replay as before.

## Decisions

A guarded append loaded all aggregates of its card twice without a prefetch, hashed its decision id on every replica, and stored its whole
outcome twice. Now it is prefetched with its group, and the evaluator loads only the aggregates that an expression reaches. The record
holds the part of the outcome that does not follow from the event, and only the replica that answers computes the id. The feed record
repeats the event's record directly after it, so the store keeps only its number. `CanonicalBytesTest` was written before the change.

`GuardedAppendBenchmark 3000000`, on a replica that does not answer and without deliveries, two rounds:

| | Before | After |
|---|---|---|
| Guarded append, ns | 4,945, 5,134 | 2,667, 3,769; 3,360 with the new window store |
| Its heap bytes | 2,950 | 443 |
| Refund, ns | 4,880, 5,134 | 2,617, 3,887; 3,389 with the new window store |
| Its heap bytes | 4,060 | 2,130 |

3 million guarded appends on 1.5 million cards, with a country and a device, took 49.1 bytes each in the real store, in one run: 34.9 in
segments, 9.1 in the unmerged index, 4.5 in dictionaries and 0.6 in list heads. The card's window inputs took 33 more, until they expire.

Such an outcome expires with its event, which leaves gaps in the feed's numbers. A gap can have billions of numbers, and an empty page
must still mean the end. Span records say that an aligned range of 2^12 to 2^40 outcomes are all guarded, so a client crosses any gap in
about 90 requests at most. Outcomes that 0.1.0 logged have no spans, and are crossed 256 at a time.

## Rejected, or not built

| Option | Why |
|---|---|
| Indexing recent records only on the owner | A new owner would first index up to 800,000 records per partition, inside the failover gap |
| A feed record that holds only the event's key | Two lookups per outcome, the second at a random block |
| Omitting the stream and layout of consecutive deltas | 4 more bytes per event, but a run could no longer be skipped by its lengths alone |
| No safepoints in counted loops; no loop optimizations; the parallel collector | 4%, 5% and 9% outside the windows, one run each |
| `-XX:InlineSmallCode=10000 -XX:MaxInlineLevel=30 -XX:FreqInlineSize=600` | 10% outside the windows in one run. It was not tried on a node |

A wrong guess: the flat profile looked like a processor that does not let loads pass stores. A microbenchmark showed that it does.

The benchmarks run as [`ApplyBenchmark` does](secondary-keys.md#measurements); `WindowReplayBenchmark` needs the class path of `storage`.
