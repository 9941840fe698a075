# Which files a restore reads for erasures

A restore must apply every erasure that its target has recorded. Release 0.4.0 read the newest readable backup and the log after it, and skipped what it could not read, which [brought keys back](../bugs/backup/erased-keys-after-a-restore.md).

## What to read

| Option | Result |
|---|---|
| A list of tombstones in the target, which each writer extends | Targets of 0.4.0 need the search anyway, and the list is one more file that can be lost |
| Every file | An hour of log at 250,000 events per second is tens of GB, before a restore can even print its `cluster_id`. Damage in last month's backup would fail the restore of today's |
| **Every file that no later one provably covers** | Chosen |

Tombstones are final, so a later checkpoint of a cluster has all earlier ones, unless the partition has accepted a data loss. The first byte of its metadata shows that. A backup that was read whole and shows no loss so **supersedes** the earlier ones with its `cluster_id`.
In the log, a base covers the objects before it back to the last gap. The search therefore reads from the last base of each run without a gap, and goes further back only while an older base is not superseded.

A superseded backup outside an archive is still read, because two disks that roll back lose an erasure without a trace, but its damage is only a warning. Files without a catalog are read too: they have their own checksums, and an interrupted backup is the normal state of a target after a disaster.
Damage in such a file is only a warning as well. Otherwise a target that verifies as `intact` would not restore.

The first draft wanted to compare the partitions' lineages, which would also cover the time after a loss. They lie behind the windows in a checkpoint, and can be decoded only into a whole state.

## A damaged end of the log

A crash is most likely to damage the newest objects, and nearly none of them holds an erasure. With only the rule above, the ordinary restore of such an archive would need the option, and operators would learn to always give it. A deleted end, in turn, would have gone unnoticed.

After each object, the follower therefore writes an `ErasureWatermark`: the number of that object, and of the last one with an erasure. An unreadable object between the two is proven to hold none, and a log that ends before the second has lost one.
The first version had only those two numbers. An independent test deleted the object with the erasure and restored with `--fence-running`, whose fence took that number and so hid the loss. The watermark now names its writer too.
A flag in each object's header would not survive the damage that it is for. The watermark costs one request per object, at the same time as the nonce, and a pass over the object's entries.

## Streams that the backup lacks

A tombstone's digest includes the id of its stream, and the key itself is unknown. The restored cluster may add the same streams in another order.

| Option | Result |
|---|---|
| Keep the tombstone under its id | In another order, the key returns in its own stream, and is erased in a different one |
| Restore the later schema too | It can shorten a retention, which may be the reason for the restore |
| **Store the stream's name and its former id** | The partition resolves the name when a schema adds it, and computes the digest with the former id. If the ids are equal, the tombstone becomes an ordinary one |

A sensitive key is a hash under the cluster's secret, and no translation exists. A restore with another secret then needs the same acceptance as an unreadable file.
