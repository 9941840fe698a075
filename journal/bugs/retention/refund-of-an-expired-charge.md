# The refund example does not pay once the charge has expired

**Found** by an independent test of the examples. **Kept as a refusal.**

**Symptom.** In a schema with a retention, the service crashed after an approval, and restarted after the charge had expired. It reported the refund, and did not pay it.

**Cause.** The service pays no more than the charge's current `refunded`, because `cancel_refund` may have withdrawn the approval. An expired charge no longer shows that.

**Decision.** A payout without that check could pay a cancelled refund, so the code is unchanged. The examples' own schema has no retention. Their README now states the case.
