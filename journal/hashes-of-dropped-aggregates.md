# Hashes of dropped aggregates

An independent test of rules and limits renamed a `last` of a sensitive field. The retry of an append with `exclude_current` then showed the hash without `hash:`, and a read with that value counted 0.

**Cause.** An answer does not mark hashes, and nodes listed only the present aggregates as hashes. Answers of a partition that had not switched yet had the same defect.

**Fix.** `HashAggregates` also lists dropped names, from the history of aggregates, which now records the renames of string aggregates in its existing format. A name that has only returned hashes
cannot be redefined to clear strings. A value tag was rejected because clients of 0.2.0 cannot read one.

**Tests.** `HashAggregatesTest`.

**Open.** A name that returned clear strings can be redefined to hashes, and back. A replay across such a change formats a value in the form of a UUID by the newer definition.
`HashAggregatesTest` has the case as an expected failure.
