# Replaying history and partial exports

Replay makes two promises: features as of just before each event, and the features that the cluster has served. They agree for live traffic. They differ for an event that was logged long after its time, such as an imported one, and release 0.4.0 kept only the second: 17,257 of 20,000 imported rows were wrong.

## Which order

| Option | Result |
|---|---|
| Refuse such an export | Every cluster that began with an import could not be replayed for a whole retention |
| Evaluate history at its own time, in the file's order | An import keeps 16,384 appends in flight, and partitions log them at different times, so windows would contain later events |
| Sort all rows by time, and replay once | Right for history. A live event from before the import would see history that its scorer did not see, and could get another outcome |
| **Two passes** | One in the order of time writes only the history. One in the file's order writes only the rest. Both apply all rows |

The pass by time runs first, because `--decision` must decide history at its own time, and the other pass needs those outcomes. It ends at the last displaced event. A scan of seven columns decides whether it runs at all.
In the pass by time, every other event is at its own time too. At first it was at its log time, and an independent test showed that an event 62 s late then lacked earlier ones that were 55 s late.
Starting with the file's order and restarting at the first late event would save that scan, but one late event at the end would then triple the time.

Rows that follow a later log time, as after a repair of the clocks, take the same pass. That also replaces the former rule for them, which raised their time to the highest so far and emptied their windows.

## What is history

Nothing in a stored event says that it was imported, or that its outcome was recorded. A mark would need a new command and record format on the authorization's path, and would be missing from all existing data and from other bulk loads. So lateness decides.

A limit that is too low is the smaller mistake: one late live event gets the features of its time instead of those that were served, and no other row changes. One that is too high puts later events into a training row, and decides a recorded outcome again.
The limit is therefore `--max-lateness`, 1 minute, which other files may be out of order by too. For an event with a guard it is 5 minutes, for which a scorer's retries are served. The first guess was the hour that a sliding limit can allow, which would have decided the recorded outcomes of most outages again.

What remains: a recorded outcome that was logged within 5 minutes, and that its guard can check, is decided again, and counted if it changes. `--recorded-outcomes` keeps it.

## Key state

| Option | Result |
|---|---|
| Export the decisions before `--from` too | A guard can set state as well, so a daily export would read the whole history. Expired events are gone in any case |
| Stop if a shown state differs from the replay's | Nearly every partial export of a scorer would fail, and so would every changed rule |
| Adopt the first shown value | A replay that tests another default would silently use the old one |
| **The export names the values that differ from its defaults, and replay adopts those that no row explains** | A complete export has no such column, and replays as before |

If a row has read and replaced a value, as with a counter, no row shows the value before it. That matters if rows can be missing since the key's last one: there is none, or it is a decision from before the file's first event.
Such a row keeps its recorded outcome and state. The replay stops if it cannot give the row's event the recorded values.

The first version decided such a row with the default, and only if the row showed another value for the first time. An independent test found a balance that expired events had spent after a top-up, a flag that the row had reset to its default, and a mutable value that was computed from the default.
The price of the present rule is that a complete export of a stream with a retention looks the same, so a changed rule does not decide each key's first such row again. The command prints their number.

A decision that reads a window from before the file's first event is decided again, but leaves its recorded state, which would otherwise stay wrong for good.

An export of release 0.4.0, or a filtered one, does not say that it lacks rows. Replay stops if an outcome changes beside a shown value that no row has set. A new default looks the same, so a number or a string stops it only if another key shows the schema's default.

## Reordered files

A step back in log time looks like a repair of the clocks, so an export that was sorted by `time`, with the decisions first, replayed without its refunds. The same test found that. Offsets now tell the two apart.
Refusing every offset that goes back would also refuse the joined exports of consecutive days, where a late event of one day follows the first rows of the next. There the time by which `--from` selects still rises, so only a step back in both is refused.

## Cost

CPU seconds for 1 million events of 100,000 cards with `examples/scorer.yaml`, from Parquet to Parquet, on 3 CPUs of a busy machine. The releases ran alternately, and their difference is within the noise.

| Input | Release 0.4.0 | Now |
|---|---|---|
| An export of live traffic | 54, 51, 39 | 47, 45, 44 |
| Another producer's file | 37, 50, 40 | 36, 48, 43 |
| An export that is all history | | 65, in one run |
