# Expired values for retries stayed on disk

An independent test of the core sent feature calls to a stream with only running totals, beside an idle stream with a long window. The window files were never deleted.

**Cause.** Files expire once a snapshot pass has begun after them, and only window inputs drove a pass. That stream needs no inputs, and its values for retries did not count.

**Fix.** A pass follows the larger of the two sizes. Their sum would have made the scorer write about 40% more snapshots, by calculation.
That alone left the last files after the calls had ended, as the tester's script showed. So once values that were larger than the inputs have expired, one more pass follows log time, as for a purge. A restart forgets that pass until further calls or inputs.

**Test.** `WindowSnapshotsTest.deletesExpiredValuesForRetriesBesideAnIdleStream`.

**Cost.** More snapshots where the values for retries are larger than the inputs.
