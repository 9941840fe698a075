# A repeated checkpoint read the file of the failed attempt

The simulator's runs of the store found it once they reused files: 3 of 710 seeds reported damage of an intact store, after a checkpoint had failed for lack of space or descriptors. It was not shown on real processes.

**Cause.** A segment of less than a page has no file until it is sealed. The failed attempt created that file, and read it to load the dictionary. The file was then discarded, but stayed open in the cache of channels.
The next attempt created a new one with the same id and salt, and read the old one, which had been reused meanwhile. A node neither truncates nor reuses a file below 1 MiB, so it would mostly have read an equal page.

**Fix.** Discarding a prepared state closes every file that the published state does not have.

**Test.** `RepeatedAppendTest`.

**Cost.** One more pass over the list of files for each update of a store, outside the shards.
