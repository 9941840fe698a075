# Ambiguous amounts and zone names were stored

An independent test of the fixes in [ordinary files](ordinary-files-refused.md) and [zone names](zone-name-inside-another.md) found three inputs that were misread without an error.

| Input | Stored | Cause | Now |
|---|---|---|---|
| `¥10,000-`, as Japanese invoices write 10,000 yen | -10,000 | The new trailing sign. Release 0.3.0 rejected it | A whole amount with a yen symbol and a trailing hyphen is rejected |
| `₹.500`, for 500 rupees | 0.50 | The narrower test for thousands needed a digit before the point. Release 0.3.0 rejected it | Rejected again |
| `Central Time` from Mexico City in July, with `vvvv` and no `--time-zone` | One hour early | The JDK parses a generic name as one region. Formatting and parsing a time of every JDK zone in January and July showed this for nine names | All regions with the name must agree on the offset, unless `--time-zone` has it |

`IntegerFormatTest.namesWhyATextIsNoAmount` and `TimeFormatTest.rejectsAGenericNameOfRegionsWithDifferentOffsets` failed before.

Refusing every trailing sign after a whole amount was rejected, because accounting systems write negative yen as `1,000-`. Without a symbol, that is taken as declared, and so is `₹.50`.
Keeping the JDK's region for a generic name was rejected, because the same rule already refuses `CST`.

The cost is that `Eastern Time` in July needs `--time-zone`, because Panama writes it too. A file with several such names needs offsets.
