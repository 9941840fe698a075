# A move never ended with a slow fsync or link

- **Found** while looking for the cause of [the failed elections](elections-on-slow-machines.md) elsewhere. No run on real processes is recorded.
- **How it showed.** Under continuous writes, with an fsync of 150 ms or a message delay of 60 ms, a learner that kept up was never promoted.
- **Cause.** It had to reach a sampled commit index within 100 ms, or the sample was replaced.
- **Fix.** The sample is kept for as long as the learner keeps up with the owner's stream.
- **Test.** `SlowGroupTest.replacesAVoterUnderContinuousWrites`; both cases fail with the fix reverted.
- **Cost.** A slow learner becomes a voter, so commits can wait for it while another zone is down.
