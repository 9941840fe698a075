# The point of a JSON number was read as a thousands separator

**Found** as a lead by an independent test of the connector.

**Symptom.** With `--decimals` and `--decimal-separator ,`, the JSON number `1.250` was accepted as 1,250 major units. Other fractions were rejected.

**Cause.** `JsonMapping` passes a number on as text, which `IntegerFormat` reads by the option, although the decimal separator of JSON is always a point.

**Fix.** Under that option, a JSON number with a fraction is rejected, and the message names the option. Strings and integers are read as before.

**Test.** `RecordMappingTest.doesNotReadThePointOfAJsonNumberAsAThousandsSeparator` failed before.

**Cost.** None.

**Elsewhere.** `import` and the connector share `JsonMapping`. CSV and command-line values have no types, so the option alone decides.
