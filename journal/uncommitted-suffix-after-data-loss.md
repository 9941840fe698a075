# Lost tokens and cursors match a survivor's uncommitted entries

**Found** by an independent check of a recorded history. **Open.**

**Symptom.** An owner is cut off, and logs requests that never commit. The other two replicas elect an owner, acknowledge other writes, and then both lose their disks.
After `accept-data-loss`, 5 of 5 reads with the token of a lost write were answered without it. A feed consumer that had read 5 lost outcomes skipped the first 5 approvals of the survivor's uncommitted entries.

**Cause.** Those entries commit in the new timeline, and the fork records the offset and the outcome counts after them as kept. The lost writes had used the same numbers.

**Why the fork cannot be placed correctly.** Take a second history, in which the entries reached a peer just before the cut, and were committed by the next owner. The survivor's disk and memory are the same in both.
So are a token and a cursor, which hold only offsets and counts. The first history needs them refused or moved back, and the second needs them to stay valid. No rule on these inputs keeps both promises.

The following were considered, and not built.

| Option | Why not |
|---|---|
| Fork at the last offset known to be committed | A restarted survivor knows only its checkpoint, so every ordinary recovery would refuse kept tokens and repeat kept approvals. A retry of a kept write would return a token that is refused. |
| Drop the entries | They may have been acknowledged, and a replica does not store which were. |
| Skip offsets at every election | It changes the offsets of every failover, and repairs only tokens: outcomes must be numbered consecutively. |
| Add epochs to tokens and cursors | This is the fix left to try. A cursor needs a count for each epoch, as it has for each timeline, and released clients read neither format. |

**Test.** `UncommittedSuffixTest` shows the token as an expected failure, and its control with a follower as the survivor passes.
