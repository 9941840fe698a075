# Status reported a failed lookup or merge after its cause had ended

- **Found by** an independent test of the fix of [transient device errors](../storage/transient-device-error.md).
- **Symptom.** After one `EIO` on a follower, the damage cleared, but status kept `cannot read stored records`, and `safe-to-stop` refused.
- **Cause.** Only a copy or a later success of the same work ended a failure. A follower may get no further lookup, and an idle replica starts no further merge.
- **Fix.** `ReplicaStorage` repeats a failed lookup or maintenance step every second while the replica has no damage. Maintenance keeps its limit of a twentieth of the time.
- **Test.** `LookupFailureTest` failed before the fix, and again while only lookups were repeated.
- **Cost.** One lookup per second for a replica that reports such a failure.
- **Elsewhere.** Errors that are no damage, such as `EMFILE`, had the same defect, and are the test's second case. A backfill's failed scan ends with the damage; that has no test. Checkpoints were already repeated.
