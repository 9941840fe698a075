# Proving that an archive is the follower's own, and complete

## The problem

Archived refunds resumed after any fenced restore of the newest cut. Independent tests restored a copy, and an archive whose damaged newest object had been deleted as the manual said. Both approved refunds again without `restore accept`.
Such a target holds exactly the bytes that the original once held, so no checksum or header can tell. The proof needs something that a copy cannot keep, and that the follower destroys before it acknowledges a refund.

## Options

Only the last was built. The others failed on paper, against the case in the right column.

| Option | Fails when |
|---|---|
| Record the location in each claim | A copy is put at the same path, or on another machine. The same volume under another mount point would not resume |
| Record the inode or modification time of the claim | `rsync --delete` of an old copy keeps the unchanged claim, and removes the later objects |
| A head object with the newest number | The same: the old head is copied back with the old log |
| A receipt per object, with that object's identity | The old receipt is copied back, and its object was never touched |
| A head that must be written within 2 s of its object | The copy returns within 2 s. Safety would rest on time |
| A file per cut, whose identity is in the header, and which the next cut deletes | It is safe, but a tool that copies a live target fails on files that vanish |
| **Two nonces that take turns. The header has a hash of one's identity, and the follower replaces the other** | Chosen. One write both destroys the old proof and prepares the next, and one proof is valid at every instant, so the follower may be killed at any time |

The token takes the 64 bits of `writerId`, which only served to recognize a repeated append. The log's format is unchanged, so release 0.4.0 still reads and continues the archive, and the proof works before finalization. Its cuts have random ids, and so no proof.

## What the identity is

| Store | Choice | Reason |
|---|---|---|
| Directory | Inode, creation time, change time, and a hash of the content | ext4 reuses inodes at once. A copy by hard links shows only in the change time, which can have a resolution of a second |
| Directory | Also the inode of `follower/` | A copy by hard links has the same marker, and a follower would have taken it for its own |
| Directory | No path and no device | They differ between the clients of one NFS volume. A renamed archive is still the follower's own |
| Bucket | Location, `Last-Modified`, version id, replication status, entity tag | Replication keeps the time and the version. The endpoint is left out, because one server has many names |
| Both | The token also covers a marker that is written once | `Last-Modified` has whole seconds, so a copy of a fresh nonce on another server could equal it |

## The other direction

A first design only judged the restore. But a cluster that moves to a copy leaves an original that still proves its old cut. So a follower and `backup unfollow` refuse a copy while the cluster expects the archive, and a running follower checks the marker before each report.
That check leaves the change time out, so `chown` does not stop the archive; it only costs the proof until the next cut.
A test of this design changed one byte of `marker-id`, and the follower refused its own archive. A valid token now counts too.

`ArchiveModelTest` pays a refund twice without any one of: the copy's lack of a proof, the refusal to follow a copy, the replacement of the old nonce, and the end's replacement of both. With 2 clusters, 6 objects and these faults it has about 200,000 states at most, and no double payment.

## Cost

Each cut takes two writes and three small reads, where it took one write. Three of them are in series before a refund's answer. The follower now reads the next cut while it writes, which hides part of that.
Each nonce is replaced up to five times per second, so a store that limits the writes of one name slows the cuts down, and a versioned bucket keeps a small version of each.

## What it does not cover

- A volume that is rolled back, and a bucket whose later versions are deleted: every identity is as it was.
- An archive of 0.4.0 has no marker, so a cluster can adopt two copies of it in turn. The first then still proves its last cut.
- A deleted fence no longer stops the old cluster.
- A restore of a copy cannot fence the original, which still proves its own last cut.
