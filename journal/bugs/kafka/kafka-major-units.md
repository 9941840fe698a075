# Without `--decimals`, the connector stored 7.00 as 7 cents

- **Symptom.** On a topic of amounts in major units, the connector dead-lettered `7.5` and went on storing `7` as 7 minor units. `import` refuses such a file.
- **Cause.** The connector sees one record at a time, so it had no counterpart of the check of a file's first rows.
- **Fix.** It stops at the first `int` value with a separator between digits, before any later record, and also if that record has another mistake. `--decimals FIELD=0` declares minor units, and dead-letters such values.
- **Rejected.** A share of such values, as in `import`. Every whole amount before the share is reached would be stored wrongly.
- **Test.** `ConsumerLoopTest.stopsAtTheFirstAmountThatShowsAMissingDecimalsOption` failed before.
- **Cost.** One bad record can stop a connector until the option is set. Only a rejected record is examined, so valid ones cost nothing.
- **Limit.** Whole amounts before the first one with decimals are valid minor units, and are stored as such.
