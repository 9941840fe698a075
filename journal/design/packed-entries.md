# Packed entries

At 1,000,000 authorizations/s a replica wrote 143 bytes per event, and 76 of them were the log. An append of `peak.yaml` is 52 bytes, of which 8 are the same in every row:
the command's type and length, and the headers of the record key, of three texts and of two fields. A delta is 16 bytes, of which 4 are.

| Option | Saves per event | Verdict |
|---|---|---|
| **One template per entry for appends, and one for deltas; the owner packs, and each replica unpacks before it applies** | 11 to 12 B of log and of traffic to each follower | Chosen. Apply, backups and the commands' formats do not change, and the decoder knows no command |
| A command type for runs of appends | 8 B | Not built: apply needs each record key in one piece, so it would copy as much, on a second path |
| Masks of constant bits, with `Long.compress` | 14 B less the masks | Not built: times and amounts give rows of several lengths, and their masks would cost more than an entry of 80 rows saves |
| A general compressor | Not measured | The rest is two random 128-bit values, a merchant, a time and an amount |
| Packing in the log writer | The same bytes on disk | Not built: three nodes would pack instead of one, between a write and its sync |

At 1,000,000/s the log fell to about 65 B. Packing takes 126 ns on the owner, and about 0.2 µs with the unpacking on three nodes.
Entries below 384 bytes stay as they are, so low rates gain less.

Two later uses of the same templates have their gain checked on synthetic rows, in `EntryPackerTest`: a chunk of a window file loses over 3 B per input,
and a guarded append 7 B more than a plain one. A guarded append whose key has a state of another length than the entry's first one stays unpacked.
