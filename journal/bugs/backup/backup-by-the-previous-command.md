# A backup by the command of 0.2.0 changed decision ids

- **Found by** an independent test of decision ids after a restore.
- **Symptom.** The old command backed up a cluster that 0.3.0 had created. After the restore, 10 repeated guarded appends of a lost stream had 20 decision ids. Every command had succeeded.
- **Cause.** Nodes sent settings of the first feature level, and only the new command added the level and the rule of decision ids.
- **Fix.** Nodes send both. At level 2 the old command cannot read them, and fails without completing the backup.
- **Test.** `SentSettingsTest` failed before.
- **Cost.** A scheduled job that still runs 0.2.0 fails after `upgrade finalize`, and the backup becomes overdue.
- **Elsewhere.** At level 1 the old command still stores the schema of the download instead of [that of the cut](schema-of-a-backup.md), so the manual asks for the new one.
