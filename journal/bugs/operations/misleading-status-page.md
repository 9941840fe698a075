# The status page misled in a lookup

**Found** by an independent look at the page in a browser.

| Symptom | Fix |
|---|---|
| The previous card's figures stayed while a lookup waited | They are removed at once |
| A key with a stray space showed zeros | A notice says that this is another key. The value is not trimmed, because keys are taken exactly |
| With a node down, nothing said what was at risk | A line counts the partitions that a further failure would stop |
| At 1,280 px, ids and amounts broke across lines | The list of events scrolls instead |
| `last_time` was shown as a count | It is a date if its name and its range both suggest one. The API has no types of aggregates |

**Test.** `StatusPageTest.showsNoMisleadingFiguresInALookup` and `showsStoppedNodesAndTheLossOfItsOwnNode`.

**Cost.** None.
