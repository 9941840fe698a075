# Outside text as keys, times and ids

Thirteen ordinary inputs were stored or read wrongly by 0.1.0 without an error: arguments under the C locale, `null` in a CSV cell, a card number saved as a
float, epoch seconds over HTTP, quoted Kafka keys and others. Events are immutable, so no corrected retry repairs them. The cause was that the command line,
the gateway and the importer each had their own conversion, and each checked something else.

## Where the rules are

| Rule | Class | Applies to |
|---|---|---|
| Plausible times, quoted idempotency keys | `PlausibleTimes` and `IdempotencyKeys`, called by the client | Every interface, because all of them use the client |
| Valid encodings | `StrictText` | HTTP and Kafka. Files and arguments are decoded by the JDK, and its replacement character is refused |
| Text to typed values | `ValueFormat` | Arguments, files and Kafka |

A string that a program passes to the Java client or to HTTP stays exact, spaces included. Those callers have types and a null, and keys that they have stored must stay reachable.

## Refuse or convert

Converting an id or a primary key differently from 0.1.0 makes a repeated import count twice. So spaces around a JSON key are refused, not trimmed, and `--trim` is an option.
The one exception is a Kafka key that is a JSON string, whose quotes were never intended; the changelog has the step.

- **Null words.** Treating every known word as absent would drop Namibia (`NA`) and a merchant named `None` silently. Words that can be names are refused instead.
- **Binary Kafka keys** are not detected by length. Eight bytes that start with a zero are also a schema registry's prefix with three bytes of content.
- **A `timestamp` can be a date of birth**, so a range alone cannot find seconds. Every local midnight is a multiple of 15 minutes, and few epoch seconds are.
- **Decimal amounts.** Rejecting only the rows with a separator stored `7` as 7 cents. A file in which most of the first rows have one is now refused before any append.
- **Derived ids** count equal rows instead of using line numbers, which differ between overlapping exports. They exclude sensitive fields, because an unkeyed hash of a card number can be searched.

91 generated variants of the two sample files found two more silent cases, a terminal's colour codes and full-width digits in a key. Both are now refused.

Importing 400,000 CSV rows took 12.3, 12.4 and 11.6 s of user CPU time, against 10.4, 8.9 and 10.9 s with the command of 0.1.0, in alternate runs against one cluster on an
oversubscribed machine. The times include the JVM's warm-up and every other change of the client, and the difference was not profiled.

## Quoted idempotency keys

New outcomes are stored without quotes. Those that 0.1.0 stored as `"r1"` are in another partition than `r1`, so no node can find them locally.

| Option | Why not, or why |
|---|---|
| Remove the quotes only | A retry of a stored key refunds again |
| Look up in the gateway only | A Java service that forwards the header's value, a replay in 0.1.0, would refund again |
| Bind and look up in parallel | A request that is then refused has bound a key |
| Look up in the client, before binding (chosen) | One more linearizable read for each decision on an event or a key, and a third partition that must be available. Guarded appends are not affected. The cost was not measured |

At first every decision made that read. Now the schema that nodes send says for each stream whether 0.1.0 created it, and other streams skip the read.
The flag needed no new stored field: exactly those streams have SipHash in the compiled schema, which checkpoints and backups hold. A node of 0.1.0 sends no flag,
and the client then looks up.

A key that the caller gives with quotes is still looked up on every stream. A Java client of 0.1.0 can store it unchanged on a new cluster too, and the
same request would run again once that client is upgraded. Refusing quoted keys in the nodes would close this without a read, but would break those clients.

Nodes now do that, and more: see [quoted idempotency keys](../bugs/idempotency/quoted-idempotency-keys.md).
