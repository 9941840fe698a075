# Short pauses kept a long one from being forgotten

- **Found** while examining nodes that are short of CPU.
- **How it showed.** A node counts [a pause](writes-logged-after-their-timeout.md) against the timeouts of the writes that it reads next. After one pause of 3 s, a node that was short of CPU went on refusing those with a shorter timeout.
- **Cause.** In `PauseDetector`, each short pause renewed the length of the last long one, without a limit.
- **Fix.** Renewals end after four times the usual period, which is at most 2 s.
- **Test.** `PauseDetectorTest.forgetsALongPauseAlthoughShortOnesKeepFollowing` fails with the fix reverted.
- **Cost.** A write that is still unread 2.5 s after the long pause is not charged with it, and so can be logged after its timeout. Its caller has `outcome_unknown`. [A later fix](writes-logged-after-two-pauses.md) narrows this.
