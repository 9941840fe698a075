# The example scorers stored another amount than they were sent

**Found** by an independent test of the clients and connectors.

**Symptom.** Both stored 1,999 cents for `1999.99`. Spring Boot stored 0 for a null or missing amount, and Vert.x 5 for 2^64 + 5.

**Cause.** Jackson's default coercions for a primitive `long`, and `JsonObject.getLong`, which truncates any number.

**Fix.** The Spring Boot scorer turns those coercions off, and the Vert.x scorer checks the type of each member. Both answer 400.

**Test.** `test_scorer` in `distribution/test`; it failed for both before.

**Cost.** Both refuse an amount in quotes, and Vert.x a numeric id, card or merchant.

**Elsewhere.** The other examples take no amount from JSON.
