# A restart failed after an aggregate with a filter on `event.id` was added

- **Found by** an independent review of the code, and shown on real nodes.
- **Symptom.** After `schema apply` and a checkpoint, every start reported intact segments as damaged (`expected 1 bytes, but 0 remain`).
  All replicas then reset their stores; [that second cause](../storage/stores-given-up-at-start.md) has its own entry. Transfers and restores failed in the same way.
- **Cause.** A start replays stored events into the columns that the stream began with. If none of those reads a text, the scan leaves out
  ids and strings. `KeyWindows.replayEvent` still evaluated the conditions of all columns, so an added filter parsed an id that was not there.
- **Fix.** The replay has `Operands` of its own, for the replayed columns only. The files were always right, so stores and backups
  that 0.2.0 wrote in that state open as they are.
- **Elsewhere.** `EventReplay` is the only scan that leaves out texts; a backfill reads whole records.
- **Test.** `SchemaChangeRestartPropertyTest` applies random schemas and restarts from the real store. Three of its eight seeds failed before the fix.
  The older property tests scan an in-memory store, which always passes whole records.
- **Cost.** None.
