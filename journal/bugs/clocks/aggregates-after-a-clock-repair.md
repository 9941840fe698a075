# An aggregate counted nothing after a clock repair

## How it showed

A review of the project's history found it admitted in the manual. If all clocks were a day ahead for 6 minutes, a 5-minute count ignored every new event for a day, and its guards were refused.

## Cause

The table had freed events that the wrong clocks had dated. Replicas free at different times, so the repair holds each table at a cutoff above everything that it may have freed. That cutoff was a day ahead.

## Fix

A replica reports such a column as it reports one that data loss has damaged. The metadata group then rebuilds it: a new table counts new events at once, and a backfill adds the stored ones.
Lowering the cutoff in place was rejected, because a later correction of a freed event would subtract from nothing. The first schema version is stored without revisions, so a rebuild there first adds an identical second version.

`RebuildAfterRewindTest` shows it for both kinds of table. On real processes with a window of 5 s, a card and its merchant counted again, unlabelled, within 3 s of the correction.

## Cost and limits

The rebuild scans the stored events, and the column then uses the larger table of an added aggregate. No format changes. Events with the wrong time count again until that time has left the window.
The repair itself still waits for all three zones, because two slow clocks must not set a right log time back.
