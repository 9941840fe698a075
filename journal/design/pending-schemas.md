# Pending schema versions, compaction, and backfills after data loss

Targeted tests of 0.1.0 showed four faults with one root: a version took effect at once, and was defined by replaying every earlier text.

- One space in a `where` made a new column and freed the old one, so every guarded append was refused. The old file made a third column.
- Changing `lifetime` to `30d` and back destroyed a sum that retention kept a backfill from restoring.
- After 74 to 227 versions the metadata reached 4 MiB, and no change was accepted.
- Accepted data loss during a backfill counted events twice on some merchants, marked complete, and left others incomplete for ever.

Only the chosen designs were built. The other options were rejected on paper and have no numbers.

## Comparing by meaning

| Option | Verdict |
|---|---|
| Columns are equal if their meanings are | In 0.1.0 two spellings are two columns, and the column list fixes the layout of stored window inputs. A better normalizer in a later release would change layouts again. |
| A new version adopts the existing spelling wherever the meaning is the same | Chosen. Meanings are compared once, by the leader, and the result is stored. |

## Who switches

| Option | Verdict |
|---|---|
| Each partition, when its own columns are complete | A source must feed the old columns of secondary keys until the last holder has switched. That needs an all-to-all agreement, and a rollback in between would give partitions different layout numbers. |
| The `schema apply` command | A switch that waits a day for its window would not survive the command. |
| The metadata leader, from the reports that nodes already send | Chosen. The switch is one more step in the one sequence that all partitions follow. |

I first numbered the switch as a version of its own, so that one `apply` would have advanced the version by two. A separate revision number keeps one version
per file. Readiness is judged at log time, which never decreases for a decision after the switch; an idle partition advances it every 5 s while a version is pending.

While a version is pending, the serving schema already has all its ids. Hiding new fields too would have made every cancellation trivial, but ids would then be
reused, and the new aggregates could not have seen a new field. So a rollback merges the newer fields into the old file.

Adding a `lifetime` aggregate without `--backfill` is still accepted if nothing waits for it: it is labelled, and a later backfill completes it.

## Compaction

A partition needs old versions only for its layout numbers. Each revision therefore carries the history of aggregates, in which an entry refers to the
unchanged aggregates of the previous one by index. In `SchemaHistoryTest`, 1,200 versions with 120 changes of one window give a revision of 4,366 bytes.
A version that changes no aggregate costs 3 bytes of metadata once its text is dropped. Keeping stub versions was the alternative, but a partition could
then have served at a stub between two log entries.

Old layouts are never retired, because an outbox or a checkpoint can hold inputs in them. The history thus still grows with each change of aggregates, and
each partition keeps a small view per layout.

## Backfills after data loss

A source that goes back sends backfilled events again. A holder that goes back skips deltas, among them the report that the backfill has ended.

| Option | Verdict |
|---|---|
| The holder deduplicates by the source's cursor | Every delta would carry a record key, and corrections would disagree: the source believes that the column lacks an event that it has. |
| The holder resets its table and asks every source again | Needs a cursor per destination, and masks on ordinary deltas. |
| Number the coverage reports | Misses a source that goes back within one backfill. |
| The holder detects the damage, and the leader replaces the column | Chosen. A new column is the one reset that every existing rule already handles. |

The holder keeps, per column and source, the last batch that advanced the backfill. The first batch of a new timeline names the last surviving delta, so it
shows exactly whether such a batch was lost. A skip damages the columns that still wait for that source, and those that are added before its next batch.

The simulator missed the fault because its random runs never accepted data loss, and the directed test never changed the schema.

Runs with `--schema-changes` now end with such a loss. With the detection intact, 500 seeds passed, with 708 switches, 379 cancellations, 427 rollbacks and
195 rebuilds. So did 150 seeds with `--moves`, which omit that last phase. Then parts of the detection were removed, for seeds 1 to 60. A sweep stops after about 10 failures.

| Removed | Failed of those run | How |
|---|---|---|
| All of it, as in 0.1.0 | 12 of 45 | 10 wrong sums marked complete, 2 incomplete for ever |
| The check at a source's new timeline | 11 of 46 | Wrong sums |
| The check at a skip | 4 of 60 | 3 wrong sums, 1 incomplete for ever |
| The check of columns that are added after a skip | 0 of 60 | Not caught. `BackfillLossTest` covers this case directly. |

## A mistake on the way

A client of 0.1.0 cannot read a compiled schema, so I first gave clients an encoding of the metadata of their own, with the compiled forms in a trailer. An empty node
copies the same bytes from a peer, and so silently got the texts alone. There is now one encoding, whose first part is that of 0.1.0.
