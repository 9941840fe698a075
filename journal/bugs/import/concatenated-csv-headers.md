# `import` misread concatenated CSV files

**Found by** an independent test of inputs.

**Symptom.** If the second file had one more column, the 90 rows of the first were skipped as titles, with exit status 0. If it had another order of columns, a card number
was stored in clear as a merchant.

**Cause.** The line with the most column names was the header, and only an identical later line was recognized as one.

**Fix.** The header is the first line with every required column. A file is refused if a line above it has the values of a row, as a first file with other names or
without a header has. `HeaderMatcher` stops the import at a later line that consists of names, also if it continues a last line without a line break. It skips a header that
differs only in case, quotes or a byte order mark. A later header that [shares no name with the first](headers-with-unknown-names.md) was still missed.

A test of this fix found that names with digits, such as `DE42`, were taken for values. Only a leading digit now suggests a value, and names are always compared.

**Tests.** `FileImporterTest.stopsAtAnotherHeaderWhoseNamesHaveDigits`, `stopsAtAnotherHeaderAfterTheRowsAboveIt`, `refusesRowsAboveTheHeader` and `skipsTitlesAndEqualHeaders…`.

**Cost.** A file with a summary table above its header may be refused; the message names the line.
