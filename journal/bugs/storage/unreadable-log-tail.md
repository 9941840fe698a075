# An unreadable end of the log passed for a torn one

- **Found by** an independent review of the code, by reading.
- **Symptom.** After a reboot, a read error in the last groups left the replica `UNVERIFIED` instead of `LOST`, although it had lost acknowledged entries.
  One bad sector also hid the intact groups in the 2 MiB before it, and an error such as `ENOMEM` dropped intact groups.
- **Cause.** `WalRecovery` treated every `IOException` of a read like an invalid group.
- **Fix.** After a device error it reads the rest of the segment without read-ahead, and a block that still fails marks the log as damaged. Any other error fails the start.
- **Test.** `WalRecoveryTest`.
- **Cost.** A bad sector in the unused part of the newest segment also makes the replicas catch up before they vote.
