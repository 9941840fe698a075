# A failed `stat` counted as a missing file

**Found** by reading, in an independent test of the operator's tools.

**Symptom.** If `stat` of the credentials file failed, `credential create` replaced it with a file of the new credential alone. The refund example paid again if it could not `stat` its record of a payout.

**Cause.** `Files.exists` is false after any I/O error.

**Fix.** Both take only a missing file for absent, and fail otherwise.

**Elsewhere.** The calls on a node's data directory were read, not tested. There, a file that seems missing counts as damage, or makes the next step fail, and the replica then catches up from its peers.
The guards against an operator's mistake now fail on such an error: the start on an unfinished restore or without an identity, and `cluster init` or a restore on a node that has run. `RestoredStartTest` covers the two markers.

**Tests.** `CredentialCommandTest.doesNotReplaceAFileWhoseExistenceIsUnknown` and `ExamplesTest.refundServiceDoesNotPayAgainWhileItsLedgerIsUnreadable` use a link to itself. Both failed before.

**Cost.** None.
