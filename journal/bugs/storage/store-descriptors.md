# The stores' files exhausted the descriptor limit

- **Found by** an independent test of operations, with 96 partitions and the documented minimum of 1,024 descriptors.
- **Symptom.** A node stayed at 1,023 descriptors and accepted no connection. The merges that would have closed files failed too.
- **Cause.** Every slice of an index kept its files open, and every partition cached 64 segments, each with up to two descriptors.
  Nothing enforced the node's reserve.
- **Fix.** Slices and segments are `CachedFile`s, which share one least-recently-used bound per process: a third of the reserve.
  A batch of reads that would exceed it falls back to blocking reads.
- **Elsewhere.** Merges, checkpoints, transfers, scrubs and the log open files only while they use them, on a fixed number of threads.
- **Test.** `OpenFileLimitTest`.
- **Cost.** Each read of a stored page takes one more short lock. With a low limit, a lookup may have to open its file.
