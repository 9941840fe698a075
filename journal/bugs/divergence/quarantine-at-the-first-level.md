# The copy of a quarantined replica served before an upgrade was finalized

- **Found** by running `DivergenceTest` at the first feature level, as a [review of the changed tests](../../measurements/review-of-changed-tests.md) asked. It was not reproduced on real processes.
- **How it showed.** Two replicas disagreed, and one of them was down. The third copied the other's checkpoint, and reported no problem, although that state may have been the wrong one.
- **Cause.** A replica told its peers of its quarantine only from the second level.
- **Fix.** It does so at every level. Release 0.2.0 reads the first three fields of that message and ignores the rest, so the gate was not needed.
- **Test.** `DivergenceTest.keepsARestartedReplicaAndItsCopyQuarantinedWhileTheOtherIsDown` failed at the first level in both of its cases.
- **Elsewhere.** The other gates of `engine` guard log commands, stored formats, new message types or a field in the middle of a message, none of which 0.2.0 can read.
- **Cost.** One byte per sample. A source that still runs 0.2.0 reports no quarantine.
