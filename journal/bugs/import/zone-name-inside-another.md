# A zone name was found inside a longer one

- **Found by** a comparison of `TimeFormat` with the names of every JDK zone.
- **Symptom.** `2026-01-15 10:00:00 Australian Eastern Standard Time` under `--time-zone America/New_York` was stored as 15:00 UTC, 15 hours late. `British Summer Time` and four other full names were rejected.
- **Cause.** `ZoneNames` searched the whole text for each candidate name, so a suffix matched, and so did a literal of the pattern such as `'UTC'`.
  It also assumed that the zone which the JDK parses has the name. JDK 25 parses `British Summer Time` as `Africa/Abidjan`.
- **Fix.** `TimePattern` finds the text that the zone field has consumed, by parsing with the pattern up to each end of that field. Only that text is compared, whole.
  If the JDK's zone does not use a full name at that time, every zone that does must agree on the offset.
- **Rejected.** Asking every zone with that name in all cases reads `Eastern Standard Time` in July as Panama's. Windows writes that name for New York all year, so it stays a rejection.
- **Wrong guess.** That the JDK's table of names tells whether its zone ever uses a name. It gives Honolulu a daylight name, and excluding zones without transition rules then lost Windhoek's.
- **Tests.** `TimeFormatTest.readsOnlyTheWholeZoneNameThatThePatternHasConsumed` failed before. `readsTheFullNameOfEveryRegionInEachSeason` covers every JDK zone.
- **Cost.** A time with a zone name is parsed three times. Other times are not affected.
