# The compiled schema

## Problem

Release 0.1.0 stored each schema as YAML text, and every node derived its meaning again at every start. Scripts against a real cluster
showed what that allowed:

| Input | Result |
|---|---|
| `condition: ! event.declined` | YAML took `!` for a tag, so the declined charge was refunded and the valid one refused. |
| `event.card.startsWith('55')` on a sensitive field | It tested the hash, and counted 0 of 50 cards. |
| `aggregates.merchants_1h < 1200` with the default cap of 1,000 | It approved 1,500 merchants. |
| `100.0 / 0.0 >= 2.0` | It approved. |
| The documented daily limit outside UTC | Ten charges of the whole limit, dated before local midnight, all passed. |
| Other time zone data in one node's JDK | A charge was approved and then declined on retry, and nodes halted. |

A stricter parser alone could not fix these: it would have refused stored schemas, or changed the results of logged decisions.

## Design

`SchemaCompiler` turns text into definitions, typed instructions and zone transitions, and `SchemaCodec` stores them. CEL still parses
and type-checks. `Evaluator` walks the instructions; every value is a `long`, and strings, lists and maps are ranges in two reused arenas.

There are two switches for the old behaviour, because two things must stay as they were:

- A **decision** has a new command type. Entries of 0.1.0 keep their results, and new decisions get the new rules at once, also under a
  schema that 0.1.0 stored.
- A **filter** carries a flag. A correction subtracts what the event once added, so a filter must not change under its aggregate.

Only the chosen options were built; the comparisons are reasoning, not measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which part of CEL to support | All that 0.1.0 accepted, including `uint`, bytes, nested maps and `[event][0].amount` | A smaller language with CEL's runtime as a fallback: replay would still depend on the library. |
| Zone rules of a 0.1.0 schema | One frozen table in the code, from the JDK that built 0.1.0 (IANA 2026a) | The owner logs its JDK's rules once: the entries before that one are replayed first, with each replica's own data, and a restore has no owner. The table's cost is that a cluster whose JDK had other rules for its zone moves to the table's. |
| Zone rules of a new schema | The transitions since 1970 and the yearly rules, from the one node that compiles it | A list of transitions up to some year: it ends, and is several times larger. |
| New rules for a zone | A changed aggregate at the next `schema apply` | Swapping the rules under a live aggregate: if the start of the current day moves forward, today's spend is dropped. |
| A capped count | Evaluate with the lower bound, and fail only if a higher count could give another result | Fail on every read: `cards_24h <= 100` with `cap: 100` would lose its own reason. A schema error: the limit can be a state field. |
| A late guarded event | Refuse during apply, if the evaluation depends on a window that no longer covers it | Refuse before logging: a user's earlier condition on `event.time` could no longer decline it. Calendar windows only: ten charges dated 25 hours ago pass a 24-hour limit in the same way. |
| A copy of a sensitive value | Only into a field that is declared sensitive | Refuse all copies: a card could no longer be bound to a device. |
| Equality of filters | By canonical instructions when versions are compared, and by text within a version | By instructions everywhere: two spellings are two columns in the checkpoints and deltas of 0.1.0. |

## Agreement with CEL

`ExpressionPropertyTest` generates expressions from a grammar with every function and type, and compares the stored form with CEL 0.15.0's
evaluator. 40 seeds of 1,000 expressions with four sets of values each agree. CEL behaved differently from my first guess in these cases,
which the evaluator now follows:

- An integer and a double are compared as by `Double.compare`, so `-0.0 >= 0` is false and NaN exceeds every integer. Two doubles are
  compared as in IEEE 754.
- NaN is found in a list, although it does not equal itself.
- A double is looked up in a map by exact conversion, while a comparison rounds the integer. The test found this at -0.0 and 2^63.

Two differences remain. CEL refuses a map literal with both the keys `-1` and `18446744073709551615u` as duplicates, and the evaluator
does not. The cost limit counts every selected string of a whole variable, as in `[event][0].note`, where 0.1.0 counted each selection.

I expected YAML to read an unquoted `&&` as an anchor and drop it, and wrote a check for that. The parser already refuses it.

## Other checks

Jazzer found nothing in 6.0 million runs of `CompiledSchema` (151 s) and 324,000 runs of `SchemaText` (421 s).

A 0.1.0 cluster with a daily limit in America/Phoenix, a YAML tag and a card literal was killed and started on this code, with other
time zone data on one node. All three nodes replayed the same outcomes and totals, status had the one problem, and the documented
correction cleared it.

The text of a 0.1.0 schema is still parsed at each start until the first schema change, and whenever a schema entry of 0.1.0 is
replayed. `SchemaCodecTest` has the checksum of one such compilation, so that a parser update that changes it fails the build.

## Measurements

`GuardedAppendBenchmark` applies a million guarded appends of 0.1.0's `examples/fraud-rules.yaml` on one thread, and measures the second
half by thread CPU time. This covers all of apply on a follower, not only the evaluation. The same class ran against both builds
alternately, with `-Xmx1g -XX:+UseSerialGC`, on a shared 32-core machine with a load average of about 30. Start it like
[`ApplyBenchmark`](secondary-keys.md#measurements), without arguments.

| Build | CPU per append in five runs, ns | Heap per append, bytes |
|---|---|---|
| 0.1.0 | 8,986; 9,553; 10,104; 9,181; 9,822 | 8,094 to 8,438 |
| Compiled schema | 6,907; 6,608; 6,213; 6,140; 6,634 | 2,905 to 2,957 |

The evaluation of an approval allocates nothing, which `DecisionRulesTest` checks. The remaining heap is allocated in the rest of apply,
which builds the event's record, the outcome and the decision id.
