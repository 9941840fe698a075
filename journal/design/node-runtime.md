# Node runtime

## Problem

An unbatched request costs about 10 µs in system calls, against a budget of about 6 µs per event per node. The runtime has to
batch at every hop without a linger, and must not add a thread hop to a request.

## Choice

Each shard is a Netty event loop that owns its sockets. An iteration reads all ready sockets and completions, polls the shard
once, submits one log batch and writes once per socket, so batches grow with load. The shard's deadline is passed as the timeout
of the epoll wait, which avoids scheduling and cancelling a timer task in every iteration. Sockets on threads of their own, and
spinning instead of parking, were not built or measured.

## Dead links

After a long cut, TCP's retransmission back-off and its one-second SYN timer would keep a healed link unused for seconds. Peer
connections therefore have a `TCP_USER_TIMEOUT` of 1 s, and a new attempt starts every 100 ms while earlier ones are pending. A
short connect timeout would do the same, but could never connect over a slow link.

One run in the zone lab, at 2,000 authorizations/s on a shared machine (load average about 50): the four links of a cut zone were
dropped 1.2 to 1.5 s after the cut, and came back within 0.2 s of each other, the last 0.06 s after the heal command returned.

## Mistakes

- The first version halted the node on any pipeline exception that was not an `IOException`. Netty's epoll transport can report
  a refused connect as the unchecked `NotYetConnectedException`, which was first seen in the client's log. Defects are now caught
  around the call into the shard, and every transport exception only closes its connection.
- Refusing writes over the memory budget stopped log time, and only log time expires windows, so the shortage could never end.
  Owners now log a digest command every 5 s during a shortage. This was found by reading the code.
