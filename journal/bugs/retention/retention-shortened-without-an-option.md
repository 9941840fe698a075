# A schema command deleted events without an option

**Problem.** Version 1 had a retention of 10 s, and version 2 one of 90 days and a changed rule. `schema rollback`, meant for the rule, deleted 20 of 20 charges and exited with 0.
`schema apply` of an old file did the same. The effect was listed, but only after the version had been recorded. The manual argued that deleting is what a shorter retention asks for.
That is false for a rollback, and for a file that is merely out of date.

| Option | Result |
|---|---|
| Exempt a stream without events, as the risks of aggregates do | Rejected. A pending version takes effect much later than the check, and the stream can fill meanwhile. |
| Refuse a rollback that shortens a retention | Rejected. The operator wants the old rule back at once, and would reach for the option. |
| Chosen: `SchemaRisk.EVENT_LOSS`, and a rollback keeps the longer retention | The metadata group checks it too, so the Java API cannot bypass it. |

A node of 0.3.0 cannot decode a new ordinal in the list of risks, so the new one travels as a byte after the list, which that node ignores.

**Tests.** `RetentionOptionTest` failed with `schema version 3: applied`. `RetentionsTest` covers the combinations. **Cost:** one option.

## The same mistake elsewhere

| Command | Finding |
|---|---|
| `cluster start` in a directory without `cluster.json` | It replaced the user's `schema.yaml` by the example, and rewrote existing `node-N/node.yaml` files with a new cluster id. Now refused; `PathArgumentsTest` failed first. |
| `backup` into a directory with a file `sources` | It replaced the file. Now refused; `ForeignFilesTest` failed first. |
| `benchmarks/compare --csv` | It truncated earlier results. Now refused. |
| Dropping a stream, a field or a state field | Already refused. |
| Dropping a decision, a key or an aggregate | Outcomes stay. Values that no backfill can restore need `--allow-aggregate-loss`. |
| `backup prune` | It needs `--keep`, verifies what it keeps, and deletes only files with its own naming scheme. |
| `restore` | It refuses a directory that is not empty. |
| `cluster stop`, `node remove` | The first keeps all data. The second deletes only the directory of a local node that holds no replica. |
| `demo`, `benchmark`, `fault-test`, `benchmarks/preload` | They delete only a new directory with a random name, or refuse an existing one. |
