# Clients of 0.1.0 and 0.2.0 gave wrong answers

**Problem.** Three faults lay in the released clients themselves, so no change of a node could correct them.

- Such a client trusts its copy of the schema. Cut off from a new version, it refused that version's names with a final error.
- It finds an outcome only through the binding, which accepted data loss can take.
- It accepts data loss without a check for survivors.

The first two had tests that were marked as expected failures. Serving these clients also cost a second lookup of quoted keys inside the node, a second mode of
the outcome feed, and a branch for each request.

**Options.**

| Option | Result |
|---|---|
| Keep serving them, and list the faults | Wrong answers remain under default settings |
| Raise the protocol version | Also refuses the client of 0.3.0, which sends version 1 |
| Require the two flags that 0.3.0 appends to `HELLO` | Chosen. It separates the releases exactly, and changes no byte of a supported client |

The flags are checked before the credential, so that an old client gets `incompatible` and the remedy, and occupies no connection slot. `cluster init` sends the same
members, so an old command is refused too. `VersionCheckTest.refusesAClientWithoutTheRequiredFlags` covers each missing or false flag.

**What had to stay.**

- Quoted keys are stored data. The client's lookup of both spellings, `OutcomeKeys` and the checks after a loss remain. `ReleasedDataTest` now repeats a recorded quoted key for another card through the HTTP API,
  where it used a raw `BIND` without a lookup.
- A wrong guess: that only clients of 0.1.0 read the feed without the flag for timelines. The client of 0.3.0 omits it in every first attempt, and adds it after `invalid_token`. It decodes timelines and expired
  counts in either case, so the node now ignores the flag instead of requiring it. The client always sends it, because nodes of 0.3.0 need it.
- The answer to `READ_BINDING` ends with `true` for an unbound key. The client no longer reads it, because every node since 0.3.0 refuses a new quoted binding at any feature level. The client of 0.3.0 would skip a check without it.
- The first list of hashings in `WELCOME` is now empty. Its count stays, because the client of 0.3.0 reads past it.

**Cost.** Applications are rebuilt with a client of 0.3.0 or later before the nodes are upgraded. A node of a cluster with quoted keys no longer starts an internal client for their lookup.
