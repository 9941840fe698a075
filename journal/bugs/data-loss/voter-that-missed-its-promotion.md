# A restarted replica waited for ever beside a voter that had missed its promotion

- **Found** by a simulator sweep: seed 912664 with `--moves --schema-changes`, at commit `1ac3bf75`. It was not reproduced on real processes.
- **How it showed.** A move completed while its target was paused, so the target's log lacked both configurations. One of the two other voters then died, and the second
  restarted. Two of three voters ran with intact disks, but the partition had no owner until the third returned. `accept-data-loss` does not end this wait.
- **Cause.** A marker counts once a voter [vouches for it](return-to-previous-machine.md), and each replica decided by its own log whether it was one. The target took itself for
  a learner, and only an owner could have told it otherwise.
- **Fix.** The restarted replica also accepts a verified peer that its own configuration lists as a voter, if that peer's log is behind its own and the peer has stored its generation without objection.
  A learner stores the same generations as a voter, so this is the evidence that the peer would give after receiving one more entry. A removed voter, whose log is ahead, still does not count.
- **Test.** `MoveScenariosTest.verifiesARestartThroughAVoterThatHasMissedItsPromotion` timed out without the fix. The seed passes with it.
- **Elsewhere.** A suspended marker and the metadata group use the same code. A verification without a marker already counts answers by the requester's configuration.
- **Cost.** None; no message or format changes. In this case the replica is verified one election timeout after its start.
