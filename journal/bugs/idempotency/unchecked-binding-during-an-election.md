# A binding skipped the search for kept outcomes during an election

**Found** by one failure of `ReleasedDataTest.servesDataDirectoriesAtTheHighestLevel`, on the data of 0.4.0, which has accepted data loss behind it. Two earlier runs passed.

**Symptom.** The retry of a refund with a quoted idempotency key got `invalid_input` instead of its outcome. That refusal reaches a caller only if a `BIND` skips the search for kept outcomes.

**Cause, by reading.** A node searched only if its replica knew an owner, because it used to redirect the request otherwise. A follower now holds the writes of an election and passes them to the next owner, so those were not checked.
An unquoted key whose binding was lost could then be bound to another card, and take effect twice. The failure was not reproduced, so this cause is not confirmed.

**Fix.** The replica's epoch alone decides whether a request is checked.

**Test.** None forces the race yet. It needs a `BIND` that reaches a follower within an election, after accepted data loss.

**Cost.** After accepted data loss, a replica without an owner checks a binding before it redirects it.
