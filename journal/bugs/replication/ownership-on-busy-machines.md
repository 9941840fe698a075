# Ownership did not return on busy machines

- **Found** while examining an independent check in which ownership took 50 s to even out. That run was not repeated.
- **Causes.** The preferred owner had to stall for less than 12%, although the current one could stall for 25%. Any lag of 100 ms restarted its whole delay.
  And the [hold after a recurring stall](stall-that-follows-ownership.md) grew to 160 s, beyond the 2 minutes that the fault suite allows.
- **Fix.** The preferred owner has an owner's limit, and other followers count as stalling for 15 s longer. A lag cancels ten times its length of the delay. The hold ends at 40 s.
- **Tests.** In `OwnershipTest`, `returnsOwnershipWhileEveryNodeStallsEqually`, `returnsOwnershipAlthoughThePreferredOwnerIsBrieflyLateEveryFewSeconds` and
  `returnsOwnershipWithinAMinuteHoweverOftenThePreferredOwnerHasStalled`. All three fail with the fix reverted.
- **Cost.** A node that stalls only as an owner is tried again every 40 s instead of every 160 s.
