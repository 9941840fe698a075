# Callbacks that block the Java client

Futures complete on the client's one I/O thread. In 0.1.0, one `join()` in a callback waited for an answer that only the same thread could read, and
that thread also ran the timeouts. So every call of every thread, and `close()`, hung for ever. The append path is on the benchmark's critical path, so the fix could add
neither a change of threads nor an allocation to it. The options were compared by reasoning; none was timed.

| Option | Why not, or why |
|---|---|
| Complete every future on an executor | A queue and a wake-up for each call. A caller who needs that has `thenApplyAsync` |
| Run the event loop from inside `join()` | Netty's handler is not reentrant, and each nested callback that waits would deepen the stack |
| Refuse the wait (chosen) | A request already is its future, so a subclass costs one field. Its dependent stages inherit the check. Netty treats its own futures in this way |
| A watchdog thread (chosen too) | `allOf`, a latch or a framework's own future hides the wait from that check. The watchdog posts a task four times per second, and after 1 s without its completion fails the requests whose timeout has passed |

The watchdog reads the I/O thread's table without synchronization. It uses only the final fields of a request, and so reports every write as `OUTCOME_UNKNOWN`,
also one that was never sent. Calls that combine several requests with `allOf`, and all calls of a client with an observer, allocate one more future.

## Interrupts and closing

`OUTCOME_UNKNOWN` is retryable, so a retry loop would spin on an interrupted thread. The next call therefore checks the flag first, and fails with `INTERRUPTED`.

`close()` refuses new calls, and not new requests: a decision that has bound its key must still be able to send its second request.
