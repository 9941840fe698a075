# A CSV export lost the text `NULL`

**Found by** an independent test of files, in release 0.4.0.

**Symptom.** After `export` to CSV and `import`, the strings `NULL`, `null`, `NaT` and `\N` were absent. An empty string was lost too, and `5411.0` was rejected.

**Cause.** The export did not protect these words, and the import dropped the protection of `="..."` before it looked for them.

**Fix.** The export protects every word that may mean null, and a protected one is text. An import takes all strings of an export as they are.

**Test.** `ExportCommandTest.importsEveryTextOfAnExportUnchanged`. **Cost:** `="NULL"` in another CSV file was absent before, and so was `=""` with `--verbatim`.
