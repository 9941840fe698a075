# Overtaking a running follower

## The problem

A claim takes the number that the follower needs next. While refunds wait, the follower takes one in each round trip to the bucket, and a lost attempt cost the claimer four. At 40 ms per request, an independent test saw no fence in 60 s, while the old cluster approved 1,819 refunds.
A follower's start also listed the whole log four times: 36 requests each at the default `--retain`, and 6,000 at a week.

## Options

| Option | Result |
|---|---|
| Jump to the newest number after each loss | Not built. Listing, reading and writing are still three round trips against one |
| Write a blocker some numbers ahead | Not built. A dead follower leaves a hole, which is a new format |
| The follower lists `follower/` once per object | Not built. It would save two reads, but the check of the marker would follow the report |
| **The claimer replaces a request object, and the follower pauses when that changes** | Chosen. The conditional write still decides, so a lost or stale request costs only time. Nothing has to delete a request |

The follower reads the request directly before each write. Reading it after the previous write was planned first, but an idle follower would then have acted on an answer that was 600 ms old, and the claim would have lost about 40% of its first attempts.
A follower of 0.4.0 does not pause, so stop it before you start a new one.

With 200 ms per request and refunds waiting, a second follower claimed 2.9 s after its first answer from the bucket, and a fence 2.7 s after it, each with its first write. Their JVMs took another 2.1 s to start, on three busy CPUs.
That was one run of a copy of the test's script with these timers, and with 11 and 12 round trips. The follower has since come to overlap two of them.

## Finding the end of the log

Each nonce holds a recent number, so one listing from there finds the end. Without one, as in an archive of 0.4.0, a search grows by a factor of 16 and then bisects: at most 30 requests for 6 million objects (`LogListingTest`).
`--until` reads 32 headers at once, and so needs 4 rounds for an hour of log and 5 for a week, in place of a whole listing and 16 or 23 reads. A directory has no order, so each of its listings still reads all names, but keeps and inspects only those that it returns.

## When a restore fences

The `cluster_id` contains the fence's number, so the first run of a restore, which is refused to print that id, used to fence. So did a mistyped path or the configuration of a live node.
A stopped archive's next number is known, so that restore now plans its fence, and writes it only after a node has passed every check. With `--fence-running` the number is unknown, so the fence follows all checks but two: that of the id, and that the data directory is empty, since the cluster that the operator asks to stop may still use it.
