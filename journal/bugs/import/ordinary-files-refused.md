# Ordinary files were refused with a wrong reason

Found by an independent test with the forms of real statements. Nothing was stored wrongly.

| Input | Cause | Now | Test that failed before |
|---|---|---|---|
| A date on which midnight is skipped or repeated | The date became local midnight, which was then checked as if the file had written it | The first instant of the day. A day that does not exist is rejected | `TimeFormatTest.readsADateAsItsFirstInstantAlsoIfMidnightIsSkippedOrRepeated` |
| `- $31.40`, `50.00-`, `R$ 3.00`, `1250.000` | One pattern matched sign, symbol and digits, and every mismatch blamed the decimal separator | The text around the digits is parsed by itself, and has its own message. Three decimal places are refused only where they could be thousands | `IntegerFormatTest` |
| Only the header ends with a separator | Raw cell counts were compared | The header loses its trailing separators if most of the first rows lack them | `FileImporterTest.readsRowsThatLackTheTrailingSeparatorOfTheHeader` |
| Only the rows end with a separator | The same | The message names `--trailing-separator`, which reads them | `readsRowsWithATrailingSeparatorThatTheHeaderLacksOnlyWithTheOption` |

Two simpler rules were rejected, because each would store shifted values:

- Accepting either cell count in every row. Among rows that end with a separator, one that has lost a separator has the shorter count.
- Dropping an extra empty cell if all rows have one. `e1,c1,12,50,` under `id,card,amount,note` is also an unquoted decimal comma before an empty note, in every row.

The cost is one option. A header or a total that is a valid row cannot be detected, so its two expected failures became `takesEveryValidRowAsDeclaredAlsoIfItCouldBeAHeaderOrATotal`.
