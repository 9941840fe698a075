# One unavailable partition failed the other keys of a batch read

- **Found** by an independent test of the memory bounds.
- **How it showed.** With one partition down, most keys of a large batch read timed out, also those of healthy partitions.
- **Cause.** The window that bounds a batch's answers filled up with reads of the unavailable partition. The others started only at the deadline.
- **Fix.** Each key name and partition has a window of its own, with its share of the limits.
- **Test.** `BatchTest.startsTheReadsOfOneGroupWhileThoseOfAnotherAreUnanswered`. It uses the new interface, so it was not run without the fix.
- **Elsewhere.** Batch appends have no window.
- **Cost.** Each key of a batch read is encoded twice. At least one read per group is in transit.
