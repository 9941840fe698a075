# Local keys, and a reversal before its charge

## The problem

On 0.3.0 a decision saw one key. With the card as primary key, 20 concurrent charges of 400 against an account's limit of 1,000 were approved for 6,000.
With the account as primary key, the card lost its limit and its block. A reversal that overtook its charge was declined, and the charge then stayed held.
`last` and `max` could not leave out declined charges, because only a mutable field marked those.

The options below were compared by reasoning and by counting records. Only the chosen ones were built.

## Where the state of a local key lives

| Option | A guarded append logs | A decision on an event | Result |
|---|---|---|---|
| Inside the account's state record | The state of all cards of the account: 100 cards with a limit are over 2 KB, and the 16 KiB bound would cap the number of cards | One lookup | Rejected |
| In memory, beside the windows | Nothing | One lookup | Rejected: state never expires, and would grow the memory with every card ever blocked |
| One record for each value | 2 bytes for a card without state, for each local key that the decision uses | Two lookups if it uses such state | Chosen |

A decision on an event learns the card only from the stored event. `PreparedWrite.findSuccessor` lets the owner release the latches and queue the write again with the card's
record. Holding the first latches while it waits for the second could deadlock. A refund or a reversal that uses no local state still takes one lookup.

The rows of these records have no columns in a segment, because their keys have more than one text. They are rare, since only an update writes one.

## The marker of a rejected event

It is an event record that is rejected and has no outcome, which no release has written before. So the index, expiry, transfers and backups needed no change,
and scans skip it like any rejected event. The conflict time of 0.2.0 already kept a record until a refused request had expired, and it now extends the marker.
A record kind of its own would have added a latch and a filter query to every append.

A second decision on a marker is `event_not_found` again, and renews it. The reason `event_rejected` keeps its meaning of a declined append.

## Values and the outcome

`field: time` is the value `event.time`, so there is one mechanism. A failed value skips the event like an absent field.
A start can restore short windows from stored events, but that replay has only their fields. A key with a value or an outcome therefore keeps its window inputs.

## How it was checked

The simulator has a stream with both limits, racing reversals and blocks, and a model that replays the outcomes in log order. It passed 600 plain seeds, and 400 with moves and schema changes.
Four deliberate defects show that the model can fail. A run stops after about ten failures.

| Defect | Seeds that failed |
|---|---|
| No second lookup | 13 of 16 |
| Updates of a card's state in flight are ignored | 12 of 19 |
| A local key frees entries that a late event needs | 9 of 100 |
| The marker is not stored | 13 of 16 |
