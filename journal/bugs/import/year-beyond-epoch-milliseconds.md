# A far year stopped `import` and the Kafka connector

- **Found by** an independent test of the clients and connectors.
- **Symptom.** Under `--time-format`, one value `+999999999-12-31 23:59:59` ended the connector at every start with `long overflow`, and stopped `import`.
- **Cause.** A pattern accepts nine digits of a year, and the conversion to milliseconds threw `ArithmeticException`. Only input errors reject a row.
- **Fix.** `TimeFormat` reports it as an input error.
- **Test.** `TimeFormatTest.refusesAYearBeyondTheRangeOfEpochMilliseconds` failed before.
- **Cost.** None.
- **Elsewhere.** ISO 8601 times have four digits of a year, epoch times are bounded first, and `IntegerFormat` catches its overflow.
