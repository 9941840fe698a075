# Ownership kept moving when the stall moved with it

## How it showed

An independent check at 40,000 authorizations/s, on machines that were short of CPU, saw owners change 45 times in 26 s after a kill of all nodes. One partition acknowledged nothing for 51 s, outage included.

## Cause

[The stall meter](../../design/stalls.md) counts the time that a shard waits for a CPU. An owner does more work than a follower, so on a busy machine it can stall for over 25% while its followers stay under 12%. After the handover
the roles are swapped, and so are the stalls. In a model in which only the owner stalls, one partition went through 147 epochs in 2 minutes.

The original run was not repeated, so this is a mechanism that produces such a rate, and not a proof that it was the one. It does not explain the 51 s; [failed elections](elections-on-slow-machines.md) can.

## Fix

A replica that hands over while it stalls, also back to the preferred owner, goes on reporting it for 10 s, and for 40 s and then 160 s if it recurs. Once all three report it, ownership stays with the preferred owner.

## Test

`OwnershipTest.stopsMovingOwnershipIfTheStallMovesWithIt` failed before the fix.

## Cost

After a real stall has ended, its partitions return up to 10 s later, or up to 160 s after repeated ones. Failover is unaffected, because a stall is the lowest penalty. The 160 s were [later cut to 40 s](ownership-on-busy-machines.md).
