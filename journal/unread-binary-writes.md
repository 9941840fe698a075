# Open: a write that waits unread in a binary connection can be logged after its timeout

- **Found** while fixing [the same for HTTP](writes-logged-after-two-pauses.md).
- **How it shows.** A write with a timeout of 1 s is logged after more than 2 s in the node's socket. A caller that has timed out has `outcome_unknown`, which allows a later effect.
- **Cause.** A timeout counts from the reading of the request, less the pause that `PauseDetector` reports. It reports none once its estimate of the time to read the backlog has passed,
  or if only one connection was not read, as when its client does not read the responses.
- **Test.** `UnreadWriteTest` is expected to fail. It uses unread responses, which hold a write in the socket at any speed of the machine.
- **Considered, and not implemented.**
  - The socket's age of the last data, which HTTP uses, is reset by every later request on a shared connection.
  - Charging each write the time since its connection was last drained would refuse current writes of a saturated connection, such as that of an import.
  - A deadline in the request would cover every wait, but changes the protocol and needs the offset between the clocks of client and node.
