# An imported export made a declined charge refundable

**Found by** an independent test of files, in release 0.4.0.

**Symptom.** `import` of an export refused its header and advised `--ignore-unknown-columns`. With that, a charge that its guard had rejected counted and could be refunded, and `refunded` was 0 again.
`replay` missed an export whose first column was not `_kind`, as after a data frame added its index, and dropped the guards with the same option.

**Cause.** `import` did not know exports, and `replay` compared the first eight bytes.

**Fix.** `ExportLayout` recognizes an export by any of six column names, in any position, case, separator and encoding. `import` then reads the whole file before it sends a row, and refuses it if a row is a decision, has an outcome, or has a mutable value that would be dropped.
Rejecting only those rows was no option: the charge of a rejected refund row would be stored, and be refundable. An approval is refused too, because its guard may have updated the event or the key's state.
An export's member in a later line of another JSON Lines file stops that import.

**Tests.** `ExportCommandTest.importsNoRowOfAnExportThatItCannotKeep` and `ReplayInputTest.recognizesAnExportByItsColumns`.

**Cost.** An export is read twice, and one from a pipe is stored in a private temporary directory meanwhile. A caller without the role `read` cannot see the defaults of mutable numbers, so any such value refuses its file.

**A wrong guess.** The first fix took 0 and `false` for those defaults. An independent test of it had a flag with the default `true` reset, and refunded a charge again.
