# A listing omitted an event while another card was purged

**Found** by two independent tests, of storage and of the limits.

**Symptom.** A listing of 300 events returned 299, with status 200 and no cursor. The next listing was complete.

**Cause.** `KeyEventScan` lowered its position before it read the row's texts. A purge had replaced the dictionary's file, that read failed, and the repeated scan resumed below the row.

**Fix.** A reader's position advances only after its visitor has the record.

**Test.** `ReplacedFileScanTest` purges another card inside the visitor, at five positions. Each of those listings lacked one event before the fix.

**Elsewhere.** The other readers that repeat after a replaced file were read:

| Reader | Result |
|---|---|
| A stream's events, by rows | It advanced after the visit. The test covers it. |
| The same by columns | It advanced before the visit, which reads no file, and a repeated scan could pass rows twice if a purge had made their group readable by columns. Neither could happen yet. Both now follow the rule. |
| Updates of events, and outcomes | They repeat a segment, and their callers ignore repetitions. |
| A lookup | It starts again. |

**Cost.** None.
