# Replay misread the Parquet files of other producers

**Found by** independent tests of files and of libraries, in release 0.4.0.

**Symptom.** With exit status 0, local times were read as UTC, unsigned integers as negative, binary keys merged, `Country` was dropped, and `--time-unit` ignored. `INT96` and an unused struct with a member `id` were refused with wrong reasons.

**Cause.** Every Parquet file was trusted like an export, so none of the rules of `import` applied, and only physical types were looked at.

**Fix.** `ParquetTable` gives each value by its logical type. `TableRowReader` turns it into the text that CSV would have, so names and values pass the code of `import`. Exports keep a typed path that parses on all threads, and use the same rules for whatever a tool has changed.

| Question | Choice |
|---|---|
| Hardwood 1.0.1 selects a column by its leaf name at any depth, also when it is given an index, and splits names at dots | It gets the file with a rewritten footer, in which all names are unique |
| Unknown columns are an error in CSV, and were ignored in Parquet | They are refused only if a field has no column, or if they name a mutable field. A member of a struct is refused only if it has such a field's name |
| `INT96` has no zone. Spark writes instants, and others local times | It is UTC. Beside another `--time-zone` it is refused, unless the file's metadata names Spark |
| Hardwood is reported to misread some pages of the deprecated LZ4 | That codec is refused, like Brotli and LZO |

JSON Lines had the same gap: with `--ignore-unknown-columns`, `Country` was dropped. That now stops the command. Reading it instead would make a repeated import conflict with its stored rows.

An independent test of the fix found that an export which DuckDB has saved as CSV lost its empty strings. `""` is now one, unless the file quotes every cell.

**Test.** `ReplayInputTest`, with files from PyArrow 25 and DuckDB 1.5.

**Cost.** Another producer's Parquet is converted on one thread, like CSV. A local timestamp needs `--time-zone`, and a mutable field `--mutable-values`.
