# Six rare misreads of `import`

**Found** by an independent test of the clients.

| Input | Result | Cause | Fix |
|---|---|---|---|
| `50¢` with `--decimals amount=2` | 5000 | Every currency symbol was dropped | The symbol of a minor unit is rejected |
| A final Ctrl-Z without a line break | Part of the last card | It was an ordinary character | The cell is rejected |
| `'4333'` | A card with quotes | Only `'4333` was recognized | A cell in single quotes is rejected |
| `Total,8001,7,11` | An event of card 8001 | A spreadsheet had summed every column, so the row was valid | Such a label is rejected as an id. In other columns it can be a name, so a file without ids is not covered |
| `id,card`, then `card,id` without a line break | Exchanged columns | One name was too few for a header | The [detector of unknown headers](headers-with-unknown-names.md) stops the import |
| `tx_1,tok_1,card,ID,-500` | Taken for a header | Only a leading digit counted as a number | A sign or a symbol may precede it |

The cells are rejected and not repaired, because 0.2.0 stored them as written, so a repeated import would add events. `--verbatim` accepts these strings.

**Tests.** `FileImporterTest.rejectsAValueThatWouldBeStoredAsAnother`, `rejectsARowOfTotalsButNoMerchantOfThatName` and `takesNoRowWithAFormattedNumberForAHeader` failed before. `stopsAtAHeaderOfTwoColumnsThatContinuesTheLastLine` was written after its fix.

**Cost.** A CSV value that really is in single quotes needs `--verbatim`.
