# Failure detection and the gap of a failover

## Problem

At 250,000/s a kill, a pause or a cut silenced a partition for 95 to 105 ms, and made 13,000 to 18,000 authorizations late. A slow link moved nothing at all, because input still arrived.
The clients of the failed node's zone waited 200 ms for their own timeout. [The earlier design](failover.md) has the timeline: 73 to 83 ms of it were detection.
