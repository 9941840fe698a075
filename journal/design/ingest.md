# File import and the Kafka connector

Both must apply each input once, report bad input without losing good input, and reach 250,000 events/s. Except under
[An idle machine](#an-idle-machine), all timings are from `benchmarks/ingest` (5 million events, three unpinned nodes) on a machine with a load average of 45 to 90 on 32 CPUs, so only CPU times are comparable.

## One ordered window

`AppendPipeline` keeps the futures of up to 16,384 appends in input order, and the reading thread polls the first. Callbacks with a set of completed
offsets were considered and not built. In order, the completed inputs are a prefix, so a Kafka offset is committable when a counter passes the end of its
poll, rejections come out by line, and nothing is shared between threads. The cost is head-of-line blocking: the rate is at most the window divided by the
latency of the slowest partition, so 250,000 events/s needs answers within 65 ms. A larger window was not tried.

## Where the time went

| Version | User CPU time of a CSV import | Events/s |
|---|---|---|
| `LocalDateTime.parse`, 256 MiB young generation, default GC threads | 40.7 s; 41.4 s with the profiler | 195,000; 147,000 |
| Digits read by position, 512 MiB, 2 GC threads | 23.0 s; 21.2 s; 21.4 s | 164,000; 376,000; 267,000 |

The two changes were made together. In the profile before them, time parsing was 499 of the main thread's 1,234 samples, the CSV parser 201 and the
keyed hash of the card 66; GC pauses took 1.8 s. A property test compares the new parser with the standard library. The connector went from 54.7 s
(with the profiler) to 35 to 38 s.

JSON Lines reached 192,000 to 205,000 events/s and Kafka 123,000 to 143,000. Their reading threads used 11.7 s and 14.8 to 15.6 s, which would allow
430,000 and 320,000 events/s, so parsing stays on one thread. One guess was that pausing partitions starves the connector of fetches. A further run
(128,000 events/s) that sampled `velocity_kafka_pending_records` did not support it: after a slow first quarter, in which the JVMs warm up, the window was
nearly full in every sample of the second half, so the connector waited for the oversubscribed cluster. Why Kafka is consistently slower than JSON Lines is
not explained.

## An idle machine

`benchmarks/ingest csv,jsonl,kafka --cpus-per-node 7` at commit `f10b9fe`, on an otherwise idle 32-vCPU AMD EPYC machine: 5 million events, one run each.
All three exceed the goal.

| Source | Events/s |
|---|---:|
| CSV | 536,816 |
| JSON Lines | 420,994 |
| Kafka | 341,911 |

## Duplicates in a file that has none

In those runs `import` reported 284 and 2,620 duplicates, although every id was distinct. Three paths send an append again: `Dispatcher.onOwnerChanged`
and `Dispatcher.onDisconnected` in the client, and `AppendPipeline.retryFailedAppends` after the 10 s timeout. A build that counted each path imported
2 million rows into a new, unpinned cluster, three times, at a load average of about 40:

| Run | Duplicates | Partitions that lost their owner under load | Replaced connections, pipeline retries |
|---|---:|---:|---|
| 1 | 0 | 0 | 0, 0 |
| 2 | 779 | 6 | 0, 0 |
| 3 | 454 | 2 | 0, 0 |

Every duplicate came 2 to 4 s after the start, and had been refused once with `outcome_unknown`: "the owner lost its majority after it logged the request".
The next owner committed those entries, and answered the client's second attempt as a duplicate. The return to the preferred owners about 4 s later
caused none. So the cause is an election without a crash. Why the owners exceeded the 200 ms election timeout was not profiled; 16,384 appends in flight
on code that is not compiled yet is the likely reason. The runs on the idle machine were not traced.

The count was left as it is, because an answer does not say which attempt stored the event.

## Ambiguous input

- **Seconds or milliseconds** could be told apart by magnitude, but not for a `timestamp` field near 1970. The unit is an option, and an implausible value is rejected.
- **Unknown columns** are an error: an ignored `timestamp` column would put a year of history into the current five minutes.
- **A misplaced quote** stops the import. A lenient parser can merge two rows into one with the right number of cells.
- **A record without a time** gets the Kafka timestamp, for the same reason as unknown columns. The broker test showed the price: an event that is produced twice
  with two timestamps is an `identity_conflict`, so it counts once but is dead-lettered. `--map time=none` chooses the other way.
- 91 generated variants of the two sample files found one defect: `#N/A` in the card column was imported as a card. Spreadsheet errors are now rejected.
  Decomposed Unicode is still an ordinary string. [input-rules.md](input-rules.md) has the later rules.

## Lag

A paused consumer stops learning end offsets, so its own lag would freeze during exactly the outage that it should show. A scrape therefore asks the brokers.
