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

## Files as people save them

About 260 generated variants of CSV, JSON Lines, schema, node, credentials and Kafka properties files were then read, each with one change such as line endings, quotes or a spreadsheet's formats.
No event was misread. These were silent, or had a message that did not name the cause:

| Input | Now |
|---|---|
| `group.id="fraud"`, which names another group than `fraud` | The connector logs the names of quoted values. A refusal would strand a group that has used that name |
| `--decimals` twice for one field, of which the last won | Refused |
| A caller's credential file with a byte order mark | Read |
| An amount with an exponent or full-width digits, and a spreadsheet's count of days as a time | The message names that |
| A quoted number in a node's configuration, and a no-break space in YAML | The message names that |

A byte order mark in `secret_file` stays part of the secret, because removing it would change the hash of every stored key.
