# A status request visited every stored file on a shard

- **Found by** a study of scale limits. With 39,112 files, as on a node of 10 TB, one status request took 42 ms of shard 0's time, and the status page asks every second.
- **Cause.** The counters listed every file of every store, and summed all filter slices under the lock of the low-priority `filter` thread.
- **Fix.** `CommittedFiles` computes a store's counters after each update, on the updating thread. `FilterCache` publishes its size after each change. The periodic measurement of
  the state directory visits each file once instead of three times.
- **Test.** `StoreCountersTest`. Before the fix, reading the counters allocated 136 KB after 100 checkpoints, against 7 KB after 2, and waited for the filters' lock. The time on a large store was not measured again.
- **Cost.** An update visits every file once more, beside writing the manifest that lists them. `merge_backlog_count` follows a change of the filter budget only at the next update.
