# Whole amounts in major units were stored as minor units

**Found by** an independent test of inputs, from reading.

**Cause.** A file without `--decimals` was refused only if most of its first amounts had decimals. In a spreadsheet's export of `7`, `20`, `4.5`, they can be a minority: those rows
were rejected, the others were stored a hundred times too small, and the repeated import conflicted.

**Fix.** Two such values refuse the file if they are 2% of the sample. A single one among others is still a bad row. `--decimals amount=0` declares minor units.

**Test.** `FileImporterTest.refusesAFileInWhichAMinorityOfAmountsHasDecimals`. **Cost:** none.
