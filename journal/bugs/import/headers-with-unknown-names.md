# `import` misread the rows below a header with other names

**Found** as a limit of the [fix for concatenated files](concatenated-csv-headers.md).

**Symptom.** After `id,card,merchant,amount`, the line `ref,shop,pan,cents` was rejected as a row. The rows below it were stored with the merchant as the card, and the card in clear as the merchant.
So were those below `="id",="merchant",="card",="amount"`. In a stream with only strings, the header itself was stored, with exit status 0.

**Cause.** `HeaderMatcher` knows a header only by names of the first, and did not unwrap text formulas.

**Fix.** It unwraps them. `UnknownHeaderDetector` stops the import at a line of distinct names that resemble no value of the previous row, if the line is an invalid row, or lacks the digits that two columns
had in each of the last 20 rows. A last line is left to be rejected, because it may be a footer.

**What remains.** CSV does not mark a header. A line that is a valid row and looks like those above it is one by every available evidence, and a header with a name that starts with a digit is taken for a bad row.

**Tests.** Four new cases of `FileImporterTest.stopsAtAnotherHeaderAfterTheRowsAboveIt`, `stopsAtAHeaderWithOtherNamesThatIsAValidRow` and `skipsAnEqualHeaderOfTextFormulas` failed before.
`continuesAfterABadRowThatResemblesNoHeader` guards the other direction.

**Cost.** A row that consists only of new words stops the import.
