# One definition per request

**Problem.** In release 0.3.0 a request's header was parsed in five places, and `READ_STATE` appeared in 12 files. Five switches classified a new type through their `default` branch, so a forgotten case
made a write look as if it had no effect. The body of a decision had five parsers, and `ClientConnection` held backpressure, time slices and the routing of decisions.

## Decision

| Part | Chosen | Rejected |
|---|---|---|
| Properties of a type | Constructor arguments of `FrameType`: kind, target, effect, access, and any feature | Exhaustive switches in each module. The compiler finds a missing case, but a new type still touches every module |
| Header | One reusable `RequestHeader` per connection, which the authorizer, the routing and the shard receive | A record per request, which would allocate on the append path |
| Append | `AppendBody`, a reusable view that validates the two texts while it finds their offsets, so the validator reads them only once | A decoded record with strings |
| Decision | `DecisionRequestBody` in the protocol. The processor's `DecisionBody` extends it with record keys | A wrapper, which would add an object to each guarded append |
| Writers | Static methods for the fixed parts, between which the caller writes its keys and fields | One method with every part. The client hashes and validates each value while it writes it, so that needs callbacks or copies |
| Requests that wait for the node's router | `RouterCall` has the budget and the refusals; `UnroutedCall` and `BindingCheck` extend it | One budget for both. An unrouted decision waits for a binding check, so it could exhaust the budget that it needs |

The output of a connection is now `ResponseBuffer`, its share of the shard `TimeSlice`, and the choice of handler `RequestRouting`. A checked step is passed to the shard with a new header, and no longer encoded as a frame again.
If a request has two faults, one in its encoding and one against the schema, the first is now the one that is reported.

`compatibility/0.3.0/requests.txt` has 17 exchanges between the client and a partition of `1a408f6f`. `RequestBytesTest` and `AnswerBytesTest` expect those bytes from each side.

## Mistakes

- `RouterCall` computed its deadline in the constructor, outside the block that turns an exception into a refusal. The computation throws when a pause has used up the timeout, so a busy node halted. No test had sent a late write
  that the node routes; `UnreadWriteTest` now does.
- The decision codec first refused a bad flag with `VelocityException`, which the client does not expect from a malformed answer. A recorded input of the fuzzer showed it.
- The codecs had their own package, which formed a cycle with `UnroutedRequest`.

## Cost

Each step ran alternately with its parent commit, three times, on four CPUs of a shared machine. The times vary too much to show a gain. They show no loss.

| Step | Benchmark | Before | After |
|---|---|---|---|
| Header (`7fb966a4`) | `ClusterBenchmark 12 1000000 3`, per authorization and node | 2,409 to 2,471 ns; 363 to 365 B | 1,830 to 2,221 ns; 364 to 367 B |
| Codecs (`2fbcb801`) | The same | 2,432 to 2,745 ns; 363 to 366 B | 1,833 to 2,431 ns; 364 to 367 B |
| Codecs | `GeneratorBenchmark` at 50,000/s: the client's thread, and all allocation, per authorization | 9,682 to 9,696 ns; 1,851 to 1,903 B | 9,604 to 10,025 ns; 1,900 to 1,902 B |

At 200,000/s the generator fell behind, and equal code allocated from 1,328 to 2,160 B, so those runs say nothing. Not measured: `ClientConnection` itself, guarded appends, whose answers now pass through
three short-lived objects in the client, and unrouted appends, which create one view and two readers.
