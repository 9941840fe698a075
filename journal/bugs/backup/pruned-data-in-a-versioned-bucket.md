# A prune of a versioned bucket removed nothing

An independent test of the outside services enabled versioning on a bucket. `backup prune` reported freed bytes, and every pruned object stayed readable by its version id, with any erased key.

A deletion without a version id only adds a marker. When the answer says that it has done so, `S3Store` now lists that object's versions and deletes them. If a policy or an object lock forbids that, the prune or the follower says so.

A sweep of all old versions would take fewer requests, and would also remove those that 0.4.0 has left. It was not built, because it would destroy the only copy of a retained file that somebody has deleted by mistake, which is what versioning is for.

`S3StoreTest.deletesEveryVersionInABucketWithVersioningOrSaysThatItCannot` shows it. In a versioned bucket a deletion takes four requests instead of one.
