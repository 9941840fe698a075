# Zone abbreviations were read with the wrong offset

**Found by** an independent test of inputs. With `--time-format '… z'`, `BST`, `IST` and `CST` were stored 1 to 13 hours off, and `MST` in July as daylight time.

**Cause.** `DateTimeFormatter` returns any one region that uses the name, whose rules were then applied.

**Fix.** `ZoneNames` accepts a name only if `--time-zone` has it at that time, or if it is UTC, a region id, a full name or one of ten unambiguous abbreviations. The name also
selects the offset in a repeated hour. `import`, `append` and `connect kafka` share the code.

**Tests.** `TimeFormatTest.readsAZoneNameAsTheOffsetThatItHasAtThatTime` and `refusesAZoneNameThatIsSharedOrOutOfSeason`.

**Cost.** Other abbreviations, `CST` and `PST` among them, now need `--time-zone`.
