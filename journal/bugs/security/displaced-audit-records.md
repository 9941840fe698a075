# One credential displaced the audit records of others, and a lost position was not audited

**Found** by an independent test of roles and guards.

**Symptom.** A credential with `erase` on one stream pipelined invalid erasures, and up to 36 of an administrator's 40 erasures had no record. A credential that stopped a partition's decisions with an invented offset appeared in no log.

**Cause.** All actions shared one queue, which only administrators could reach before the role `erase` existed. The report of a lost position was treated like a read.

**Fix.** Each credential and operation has a quota: a burst of 8,192, and then 10 records per flush. Beyond it, one record per flush names both and has the count.
A quota per flush alone would still let a flood rotate all files away in minutes. Refusing an erasure beyond the quota was rejected, because it would limit a bulk erasure to 40 per second, and its record names no key anyway.
Reports of lost positions are recorded on both protocols.

**Test.** `AuditLogTest.keepsTheActionsOfOthersAndBoundsThoseOfAFlood` and `InventedOffsetTest.auditsTheReportWithItsCredential`.

**Cost.** Beyond the burst, the erasures and recorded outcomes of one credential are counted without their stream.

**What remains.** An invented offset still stops the decisions of other streams (`InventedOffsetTest`, expected to fail). A node cannot tell it from a lost one by its value: after a restart, a lost offset can lie anywhere in a range of 2^31.
The fix needs answers that prove their offset, such as by a keyed hash in the token.
