# A key that refused acknowledged events after a loss of metadata

**Found** by an independent test of the [same fix for restores](../backup/key-limits-after-a-restore.md).

**Symptom.** One version adds `device`, and the next a key on it. Both are lost. After `accept-data-loss` the operator applies the latest file.
20 of 40 acknowledged events were then refused when they were sent again.

**Cause.** Applying the two versions as one made the key limit its values. Only a restore prevented that.

**Fix.** So does an accepted loss of the metadata group. A loss of partitions alone takes no schema version.
This holds before `upgrade finalize` too: the leader stores the choice in the revision, as a flag that release 0.2.0 reads.

**Test.** `SchemaHistoryTest.limitsNoValuesForASecondaryKeyThatIsAddedAfterALossOfMetadata` failed before.

**Cost.** In such a cluster, an empty or overlong value of a new secondary key is stored and left out of that key's aggregates, instead of being refused.
