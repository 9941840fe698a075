# Frequent restarts kept window segments for ever

- **Found by** a review of the journal's known limits.
- **Symptom.** The disk use and the start time of a node grew without bound if it restarted more often than once per snapshot pass.
- **Cause.** A pass advances with new inputs, and only a complete one frees segments. Each restart began it again. So did each change of the schema.
- **Fix.** `WindowInputLog` counts the inputs that no pass has superseded, including the replayed ones. If they exceed eight times the memory of the windows after a restart or a change,
  a pass starts at once and runs without waiting for inputs. A cursor cannot be stored instead, because the tables have another layout after each start.
- **Test.** `WindowSnapshotsTest.boundsTheRetainedInputsOfAReplicaThatRestartsAfterEveryCheckpoint`.
- **Cost.** Such a pass adds up to 64 MiB to each checkpoint until it is complete.
