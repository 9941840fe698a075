# A copy counted as independent before its windows were compared

- **Found by** an independent test of disk faults.
- **Symptom.** The owner had one wrong bit in a lifetime sum, and a third replica copied it before a probe had reached that key. The two then outvoted and overwrote the correct replica, and all answered the wrong sum without a label.
- **Cause.** A copy lost its flag at the first sample on which all three agreed, although window values enter the digest only when they are probed.
- **Fix.** A digest command marks the end of each pass of probes. A copy keeps its flag until all three agree after two such marks of one owner.
- **Test.** `DivergenceTest.letsNoCopyOutvoteAReplicaBeforeItsWindowsHaveBeenCompared`.
- **Cost.** For one to two passes after a copy, at about 2,000 keys per comparison, a divergence of another replica quarantines the partition until an operator decides. It used to be repaired unaided.
