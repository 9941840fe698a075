# A clean stop in the order 3, 2, 1

## How it showed

The journal listed it as a limit, and an independent test confirmed it: after SIGTERM to nodes 3, 2 and 1, nodes 2 and 3 serve nothing until node 1 is back. After SIGKILL they do.

## Why they must wait

Node 2 stopped while only node 1 was reachable, so it holds a [certificate](../../design/clean-reboot.md) with which node 1 alone verifies its disk. Nodes 2 and 3 cannot tell
whether node 1 has stopped, and so forgotten that certificate, or is only cut off. Suppose that they served:

1. The disk of node 2 is copied while it is stopped.
2. Node 2 restarts with its marker, and acknowledges a write with node 3, while node 1 is cut off.
3. Node 2 reboots with the copy, and node 3 is cut off instead. Node 1 confirms the certificate, and the two elect an owner without that write.

That is one old disk, which the guarantees cover. The [model](return-to-previous-machine.md#evidence) finds this history in 12 steps once either peer may vouch for a
suspended marker. Generations do not help, because node 1 has seen nothing of the run in step 2. Nothing on the disk of node 2 can revoke the certificate, because the copy
lacks it. So a stopping replica can keep one of two abilities: to reboot with its peer alone, or to restart with the absent node alone. The first is the one that
an outage of a zone needs, and it stays.

## What an operator can do

Start node 1. A SIGKILL suspends nothing. `CleanRebootTest.waitsForItsPeerBecauseACopyOfItsDiskCouldStillUseTheCertificate` shows the wait,
and that the certificate is still valid during it.
