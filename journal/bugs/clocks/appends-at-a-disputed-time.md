# A guard was decided at a disputed time

## How it showed

An independent check of client histories reproduced it. With one zone down and one clock 8 s slow, a guarded append 9 s after the card's only charge was declined by a window of 5 s.
Its answer had no label, though a read just afterwards had one. One run had 338 such answers.

## Cause

The owner admitted every event whose time the lower clock supported, also with a guard. Only `ReadQueue` labelled answers. An append is answered during apply, by any replica, and the log did not say that time was disputed.

## Fix

A guarded append now needs an undisputed time, as other decisions do. Before the first write of an entry, a disputing owner logs `UNCERTAIN_TIME`. Every replica then marks the aggregates of that entry's
answers as incomplete, including duplicates and the stored first answers of `exclude_current`.

An entry gets its time with its first command, so a write could also join an entry from before the end of a dispute, or from before a pause. The owner now closes such an entry first.

## Tests

`ClockScenariosTest.labelsReadsAndRefusesUntimedEventsWhileTheOnlyTwoClocksDisagree` and `HorizonLagCommandTest`. The simulator's checker excused any `as_of` of an append after a slow clock; it now
excuses only labelled answers.

## Cost

Guards are unavailable while time is disputed. The command needs feature level 2, so before finalization all appends are refused in a dispute.
