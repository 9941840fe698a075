# Status omitted the erased data in a drained node's log

An independent test of erasure found a key in the write-ahead log of a drained node while status reported no unpurged erasure. The node has no replica that would learn of the erasure, and purged its log only up to a day after the move. Release 0.4.0 documented that.

`DeletedReplicaPurge` now starts the purge a minute after the last deletion of a replica, and status has a note until it has ended. A marker file keeps both across a restart.
The node cannot know whether a key of those partitions is erased, so the note appears after every move.

`DeletedReplicaPurgeTest` shows it, also on a drained node. The cost is that the log replaces its files shortly after a rebalance, instead of up to a day later.
