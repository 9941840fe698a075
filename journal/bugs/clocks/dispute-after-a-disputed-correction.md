# One slow clock kept cluster time disputed

- **Found by** simulator seed 20002044 on `873652da`.
- **Symptom.** All three nodes refused decisions and labelled their answers until the one wrong clock was corrected. No answer was wrong.
- **Cause.** A slow clock was corrected while a node heard only that zone. The node disputed the step, and kept the resulting lower bound as the time that it had been following.
  When the same clock became slow again, the two right ones seemed to have jumped ahead of it, and the node told the others so.
- **Fix.** The lower bound of a disputed step no longer replaces that time.
- **Test.** `ClusterClockTest.ignoresASlowClockWhoseEarlierCorrectionItHasDisputed` failed before, and the seed passes.
