# A write that waited behind a closed receive window was logged after its timeout

**Found** by `UnreadWriteTest` on a loaded machine, in two runs of three: a write with a timeout of 1 s was logged after 2.4 s. It needs a client of the binary protocol that states no send times and does not read its responses.

**Cause.** The node stops reading such a client, so its receive window closes, and further requests wait on the client's machine. When reading resumed, the node emptied its socket before they arrived, took that as the end of the backlog, and charged them no delay.
On loopback that is a race; over a network it is the rule. We inferred this from a trace of the backlog's resets, not from packets.

**Fix.** After a pause of 200 ms or more, input that arrives within 500 ms of the first empty socket continues the backlog. `InputDelayTrackerTest` has the case.

**Cost.** Such a client can get `overloaded` for a fresh write in those 500 ms. Clients that state send times are not affected.
