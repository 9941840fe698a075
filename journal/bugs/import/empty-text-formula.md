# The cell `=""` was stored as three characters

**Found by** an independent test of inputs: it became a country, an id and a card.

**Cause.** `CsvRowReader` unwrapped only formulas of more than three characters. It also kept the doubled quote in `="a""b"`.

**Fix.** Both are unwrapped, so `=""` is absent. **Test:** `FileImporterTest.readsTextFormulas`. **Cost:** none.
