# Formats and the default locale

`"%d".formatted(n)` writes the digits of the default locale. Under Persian or Saudi Arabic, 0.1.0 named its log segments in those digits,
did not recognize them at the next start, and lost acknowledged writes. No test ran under such a locale, and the simulator has no file names.

| Option | Verdict |
|---|---|
| Set the root locale in the launcher | Leaves the client library and embedded nodes exposed, and a user's JVM options can undo it |
| Correct the four file names | Misses addresses, `/proc` paths and generated configurations, of which there were over a dozen |
| **Chosen:** Error Prone's `DefaultLocale` as an error, in tests too | `%s` replaces `%d` in about 210 files, and the few formats with padding or decimals pass `Locale.ROOT` |

The loss was silent because the log ignored files that it did not know. Any such file now stops the start.

Localized names of 0.1.0 are migrated. Renaming all segments would be wrong: each run of 0.1.0 ignored the previous one and numbered from 1 again,
so an older run's segments could replace newer entries. Only those with the run id of the most recently modified segment are adopted, and the
others are kept in `wal.ignored/`. A backup whose filter files have localized names is not migrated.
