# Hashes of dropped aggregates

An independent test of rules and limits renamed a `last` of a sensitive field. The retry of an append with `exclude_current` then showed the hash without `hash:`, and a read with that value counted 0.

**Cause.** An answer does not mark hashes, and nodes listed only the present aggregates as hashes. Answers of a partition that had not switched yet had the same defect.

**Fix.** `HashAggregates` also lists dropped names, from the history of aggregates, which now records the renames of string aggregates in its existing format. A name that has only returned hashes
cannot be redefined to clear strings. A value tag was rejected because clients of 0.2.0 cannot read one.

An independent test of that fix showed that a name can still change from clear strings to hashes, and back by a rollback. So from the second feature level on, a stored answer with a value in the form of a
UUID ends with the ids of its hashes (`AnswerHashIds`), which the client prefers. A client of 0.2.0 ignores those bytes, and follows the newest definition of the name.

**Tests.** `HashAggregatesTest`, and `HashKeyGrantTest.showsHashOnceAggregateIsRedefinedOverSensitiveField`, which failed before the second fix.

**Cost.** A few bytes in such an answer, and one more refusal of a schema change.
