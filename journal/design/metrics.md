# Metrics

## Problem

A node has about 5 us per event. Operators need exact counts and latency histograms, and a scrape must not be able to delay a
shard or the log writer.

## Options

| Option | Result |
|---|---|
| Time every request | Measured as the sampler's low-rate mode: 64 to 71 ns and one allocation per request |
| Time a weighted sample, about 100 per operation, shard and 100 ms | 2.6 to 5.0 ns per request at 100,000 per second and shard. Chosen. |
| The Prometheus client's histogram | Not built: it takes no weights. Its counters, registry and text format are used. |
| A session wrapper around each timed request | Not built: `QueueAdmission` tells connections apart by their session, so a flooding client's timed requests would get the reserve of the others. The sample is a field of `Request` instead. |
| A timestamp per delta for the outbox's age | Not built: it adds bytes to every event. A mark at the outbox's end, checked every 100 ms, gives the age of a stuck outbox and a lower bound for one that drains. |

The figures are thread CPU time of a loop over `RequestMeter` and the real observer, 20 million requests per run, four runs
sampled and two unsampled, on a shared 32-core machine with a load average of 90. The effect on a cluster's throughput was not
measured.

Gauges are read on demand, by one task per shard and scrape. A scrape of a node with 9 replicas is 1,383 lines and 98 kB, and
took 26 to 48 ms at 50,000 events per second on that machine.

## Status page

The page polls `/v1/status` instead of scraping every node, so that it needs one origin and one credential. Each node therefore
computes its own rates and percentiles of the last 5 s. Percentiles of different nodes cannot be merged, and the page shows
the slowest node's.
