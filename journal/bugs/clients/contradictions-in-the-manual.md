# Contradictions in the manual

Two independent listings of the manual's promises, one for applications and one for operators, found 68 places where it contradicted itself or was unclear.
They were settled **by reading the code** and the other pages; no cluster or test was run for this. Where the code breaks the stronger statement, that statement
stands and the row says **open**. "Already settled" means that an earlier change had corrected the text or the code.

## Applications

| Subject | How it was settled |
|---|---|
| "A fault cannot change an answer", beside its limits | **Open**: two undetectable old disks, a diverged replica and clocks that are fast from the start remain |
| "No clock is trusted" | True of `stale=false`, as P6 says. **Open** for `staleness_ms` in a suspended, cut-off machine |
| The client retries until its timeout | **Open**: `OVERLOADED` beyond the retry budget fails at once |
| A name's addresses: at once or in turn | Seeds at once, discovered nodes in turn |
| `position_not_reached` for writes; `not_owner` | Only in the protocol; callers get `no_quorum` |
| An event over 10 s ahead | `no_quorum` only while time is disputed |
| An event older than the retention | **Open**: it is accepted while expiry is late, after an outage of all nodes |
| Aggregates of a guarded retry | The current ones, or the first answer's with `exclude_current` |
| Every outcome is replayed on every retry | **Open**, by design: a guarded append's expires with its event, and its retry is then refused |
| A conflicting payload never takes effect | **Open** for conflicts that 0.1.0 answered, which it did not store |
| One `decision_id` for a reused event id | No: the id covers the sent time |
| A new default | Only an added field's; a pending version delays those of state and parameters |
| Order of declarations | It changes no meaning, but a reordered file is a new version |
| Key lengths under an added key | The schema page names the case |
| 8 or 9 bytes per entry | 9, as in the table of costs |
| An import has constant memory, and no bad row stops it | **Open**, by design: `--id-from`, misplaced quotes and overlong rows |
| Spaces in CSV cells | Dropped first, also inside quotes. **Open**: `--verbatim` does not keep them |
| One event by HTTP and by import | The import page advises `--verbatim` |
| A Kafka record that is counted and dead-lettered | Reworded; it is a redelivery after a field was added |
| Exit status of `--stop-at-end` | 0 for an empty topic; the difference from `import` is intended |
| Position of a secondary key | That of its own partition |
| `staleness_ms` equals `as_of`; `stale` with `allow_partial` | It counts from the epoch; the HTTP page names both options |
| Both read options in a cut-off zone | The usual answer until the bound runs out |
| Read options without an effect | Each is documented as accepted |
| Tokens of the feed and of retries | Each outcome has one, and a retry's serves like the event's |
| Refusals before a binding; what it binds | 401, 403 and 409 are listed; the stream and the primary key |
| Meaning of `retryable` | Without action by the caller or an operator; `internal_error` is retryable |
| Tokens after a restore | `invalid_token` |
| A late event under a sliding limit | Already settled. The example keeps `required_decision` as a comment |
| Counting after a clock repair | Already settled: the aggregate is rebuilt |
| The tutorial's client version | Already settled: 0.3.0 |
| Secondary keys in an append's answer | With `include` |
| Each call has a blocking form | **Open**: `refreshSchemaAsync` has none |
| Vague thresholds | Stated for timestamps, probes and quoted keys. **Open**: "the first rows" of an import, "a few seconds" of the feed |

## Operators

| Subject | How it was settled |
|---|---|
| The archive's name | Already settled: 0.3.0. Upgrading says that 0.2.0 calls itself 0.1.0 |
| "Outcomes never expire" on a full disk | Those of idempotency keys |
| Files of another format version | Earlier ones open; newer ones stop the start |
| Extra nodes for large clusters | From the measured saturation: 25%, 37% and 64% |
| At most 1.1 retentions on disk | **Open**: not after a shortened retention, with a short one, for dictionaries, or while expiry is late |
| A damaged disk catches up before it votes | **Open**, by design: a replica with a damaged checkpoint and an intact log keeps its vote, and serves only verified pages |
| Repair in place, or a reset | Already settled: only a damaged manifest resets |
| A hung checkpoint source | The manual agrees with itself: 1.5 s, and then doubling. The changelog's 2 s is the first timeout |
| Memory of recent records | A checkpoint starts at 64 MiB, and the limit is 256 MiB; there is no setting |
| Commits behind the README's figures | The manual names each. **Open** for the README's summary |
| Disk space for conversions | They wait for each other, so twice the largest partition suffices |
| `--max-age 0s` | Already settled. No backup is overdue before the first |
| Meaning of `healthy`; missing problems | No problem at all; the rows are added |
| Exit status of `status` | 0, also with problems |
| Three kinds of readiness | `is_unready` follows `velocity_ready`; `/readyz` needs less |
| A full disk: halt, wait or exit | It waits below 16 MiB, and exits only if a log write fails |
| A clean reboot during an outage | Both other zones are needed only without a usable certificate |
| A lost disk beside a reboot | **Open**: the order of `accept-data-loss` was not checked |
| Partitions without the metadata group | Those with two running replicas serve |
| Two damaged replicas | Repaired automatically; from the storage and simulator pages, not from the code |
| Repeating an interrupted restore | With `--config`, a marker file allows it |
| Incarnations; the old backup target | A restored cluster is a new one, and needs a new target |
| The secret in a restore | Needed with sensitive fields |
| Every command is safe to repeat | **Open**: a repeated `schema rollback` without `--schema-version` undoes the first; `node replace` was not checked |
| The audit log in a disk replacement | The procedure keeps it |
| A certificate for a new address | Added to the procedure |
| Duration of a sustained rate | 10 minutes |
| 39 to 43 or 47 bytes per payment | **Open**: one partition's benchmark and a cluster's run differ, and were not measured again |
| Bounds of `filter_budget` and `memory_budget` | **Open**: filters can exceed theirs for about a second, and a follower applies writes above its budget |
| The checkpoint interval | 60 s |
| The scrub's schedule | A pause between passes; the duration per TB is stated |
| What an empty node answers | `cluster init` and a few metrics |
| Roles for `safe-to-stop` and `upgrade status`; `admin` on a stream | `read`; it adds nothing to the stream's other roles |
| Age of the scale-out figures | They precede 0.1.0 and the history store |
