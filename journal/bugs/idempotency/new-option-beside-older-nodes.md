# `--allow-new-decision-ids` was a malformed request during an upgrade

**Found** by an independent test of the operator's tools.

**Symptom.** With one node still on 0.2.0, `schema apply` advised the option, and then failed with `malformed request: unknown SchemaRisk with code=4`. Nothing was changed.

**Cause.** A node decodes a metadata command before it checks whether it leads the group, and 0.2.0 does not know that risk.

**Fix.** The command reads the nodes' feature levels first, and names those that must be upgraded. The option itself cannot work beside them, because any of them can become the leader.

**Test.** `UpgradeStatusTest.namesTheNodesThatCannotDecodeAnOption` covers the check. The failure itself was seen only on real nodes.

**Cost.** One status request when the option is given.

**Elsewhere.** The other four risks exist in 0.2.0. A registration of the connector uses a frame type that 0.2.0 refuses like a node at the first level.
