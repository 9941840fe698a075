# Comparisons and costs of expressions

An independent code review and tests of the core found four defects of the evaluator.

| Defect | Cause | Fix |
|---|---|---|
| `-0.0 >= 0` was false | `Double.compare` for mixed types, as in cel-java | Comparison by value |
| A supplementary character sorted before U+E000 to U+FFFF | Order of UTF-16 units | Order of code points |
| `cost_limit_exceeded` for a string that no expression mentions | A mention cost the longest string of its name | It costs its own |
| `contains` took quadratic time in apply | A naive search | Knuth-Morris-Pratt |

The first three change results. Decisions take them from `ACTIVATE_RULES` on, so logged ones replay unchanged. A filter must select one set of events, also when a start replays them, so it stores its rules,
and a stored filter keeps the old ones for the events that were appended before `ACTIVATE_RULES`. The offset in an event's record decides, so an update, a replay and a backfill
agree with the append. Only a new filter that the rules can affect gets the new code, and is refused until the upgrade is finalized.

**Tests.** `StandardComparisonTest` asserts both the old and the new results. `LateGuardedAppendTest.comparesZerosByValueOnceTheRulesAreActivated` covers decisions.
`ReleasedFilterTest` failed while a stored filter kept the old rules for all events.
