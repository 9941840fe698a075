# No critical alert fired while every decision was refused

**Found by** an independent test of the manual.

**Symptom.** With the archive stopped, 30 of 30 refunds failed, and `velocity_replica_refuses_writes` stayed 0. The same held after a restore, which refuses every guarded authorization.

**Cause.** The gauge covered only overload and wrong clocks, and `VelocityRequestsFailing` lacked both codes. Refunds are also far below its 1% of all requests.

**Fix.** An owner sets the gauge while any of its decisions is unavailable: for the archive, an acceptance or an incomplete aggregate. `VelocityRequestsFailing` counts `archive_unavailable` and `restore_not_accepted`.

**Test.** `RefusedDecisionsGaugeTest`.

**Cost.** A scrape visits each decision of each owned partition. An operator who knowingly lets a decision wait for an aggregate now gets the alert too.
