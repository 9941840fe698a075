# A write that waited unread in a binary connection was logged after its timeout

- **Found** while fixing [the same for HTTP](writes-logged-after-two-pauses.md).
- **How it showed.** A write with a timeout of 1 s was logged after more than 2 s in the node's socket. Its caller had `outcome_unknown`.
- **Cause.** A timeout counted from the reading of the request, less the pause that `PauseDetector` reports. It reports none once its estimate of the time to read the backlog has passed,
  or if only one connection was not read, as when its client does not read the responses.
- **Fix.** `InputDelayTracker` bounds the wait of each write in one of two ways.
  - The Java client states its send time on the node's monotonic clock, from readings that the node sends (`CLOCK`, `NodeClock`). That also covers the client's buffers and the network, and charges a current write
    of a saturated connection nothing. The client asks for the readings in `HELLO`, and sends no time before it has one, so either side can be of 0.2.0.
  - For other clients, the wait counts from the last instant at which the socket was known to be empty: a read that did not fill its buffer, or a poll without input.
- **Tests.** `UnreadWriteTest.logsNoWriteThatTimedOutInTheSocket` was an expected failure, and passes with the same requests and assertion. Its other case, `SendTimeTest`, `NodeClockTest` and `InputDelayTrackerTest` use new interfaces.
- **Elsewhere.** Unrouted writes and the `BIND` that waits for the lookup of a quoted key use the same bound. The HTTP gateway, `import` and the connector use the Java client.
- **Cost.** 13 bytes per connection, at most once per millisecond with writes, and once per 50 ms with responses. One more reading of the clock per socket read and write. An earlier client whose socket
  is never empty for a whole timeout gets `overloaded` for current writes too, until the backlog has been read.
- **What remains.** Without a send time, as over HTTP or from a client of 0.2.0, a node cannot see a delay in the network or in the sender's buffers. `outcome_unknown` still allows a later effect, since a logged write can commit late.
- **Run.** On real nodes, the clients of this release and of 0.2.0 appended before and after a pause of all nodes, and 0 of 20 timed-out writes were stored. The new client also works with nodes of 0.2.0, which stored all 20.
