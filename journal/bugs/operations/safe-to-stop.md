# `healthy` and `safe-to-stop` ignored what the remaining zones need

## How it showed

Independent tests of operations and of shortages stopped a zone after `node safe-to-stop` had succeeded, and no append was acknowledged afterwards. The other two zones had
a cut link between them, a node inside its `shutdown_delay`, a full disk on a follower, or a wrong clock. They also found `/readyz` at 200 on an isolated node without replicas, and
all appends refused with three times the reported disk reserve free.

## Cause

Both verdicts looked only at each replica's own problem and staleness. Two followers are current through an owner in the third zone, whatever lies between them, and only
owners reported a shortage. Readiness was `allMatch` over no replicas. The reserve's counter left out the term for unwritten changes that the check adds.

## Fix

- Each node reports its conditions as counters (`NodeConditions`): stopping, short of disk, short of memory, its clock's offset, and each peer of a shared partition that has been silent for 1 s.
- `StopSafety` is the one rule. `safe-to-stop` applies it to the zones that would remain, and status lists every condition that is an obstacle for some zone.
  The faulty node itself, and either end of a cut link, can still be stopped.
- A node without replicas asks for the status once a second, and is ready for 4 s after an answer with a current owner.
- `disk_reserve_bytes` is the threshold that is enforced, so the alert and the forecast follow it.

A node of 0.2.0 reports none of the counters, so during an upgrade its conditions are unknown.

## Tests

`NodeConditionsTest` runs real nodes, and both of its cases failed before the fix. `HealthTest` covers the rule for each condition; it uses the new class, and so was not run before.

## Cost

None on the request path. A cluster with one of these conditions is no longer `healthy`. `VelocityDiskAlmostFull` fires earlier.
