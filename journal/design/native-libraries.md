# The migration module and the native libraries

## The problem

RocksDB only reads data of 0.1.0, yet `storage` depended on it, and its jar, with native code for 15 platforms, was 92 of 152 MB. Kafka's three codecs and BoringSSL added code for other platforms too.

## The migration

`migration` depends on `storage`, which finds it through `ServiceLoader` as the interface `V010Migration`. The opposite direction would have left the manifest of 0.1.0 and the conversion in `storage`, because they use its files.
`storage` itself only recognizes the manifest's version.

## The jars

| Option | Result |
|---|---|
| The libraries' own artifacts per platform | Not tried. Not all four libraries are known to have one for both processors |
| Delete entries from the copied jars | Not tried. It needs another tool, and leaves changed jars under their original names |
| One shaded jar of the four libraries | Chosen. A regular expression that excluded the other platforms matched nothing, so the filter lists what it includes |

| | Before | After |
|---|---:|---:|
| Runtime jars | 152.1 MB | 61.0 MB |
| Distribution archive | 156.3 MB | 65.7 MB |

`distribution/test` loads each of the four libraries from the installed jars. Those for AArch64 are only counted. RocksDB's builds for musl, 12.6 MB, are left out; the changelog says how to add them.
