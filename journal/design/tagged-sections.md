# Tagged sections

## Problem

The cluster metadata detected six optional parts by the end of its buffer, and the metadata of a checkpoint was positional, with one format version per
combination of optional parts. Each addition had to know every earlier one, so two changes could not be made at once. `MetadataState` also called its constructor of
11 arguments in 12 places.

## Options

Only the chosen one was built, and nothing was measured: both formats are written once per metadata change or checkpoint.

| Option | Result |
|---|---|
| Protobuf for both formats | Level 2 must be written until the next finalization, and read for ever, so the positional code would stay beside a second full encoding. The client, which reads the cluster metadata, would also gain a dependency. |
| Every member becomes a section at level 3 | The same second encoding, and a client of 0.3.0 could no longer read the cluster metadata. |
| **The positional members are frozen, and only new ones are sections** | Chosen. |

## Decisions

- An empty section is omitted, and a format without sections has the bytes of level 2. Applying and checkpointing therefore never ask for the feature level: the owner asks before it logs the
  command that fills a section. `MetadataState` has its level at hand, and refuses a section below level 3.
- The cluster metadata has its sections at the end, after every positional member, where a client of 0.3.0 stops reading. A checkpoint has them first, because its last positional members are
  detected by the end of the buffer.
- An unknown section is never dropped. The cluster metadata keeps the bytes, which clients of other releases need. A checkpoint is rebuilt from the partition's components, so it refuses one.
  A node does not meet that case unless a file was copied, because it does not start above its highest level.

## Tests

`MetadataBytesTest` and `CheckpointBytesTest` compare with bytes that the classes of release 0.3.0 produced from the same inputs, for each optional part.
