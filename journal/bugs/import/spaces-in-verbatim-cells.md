# `import --verbatim` dropped the spaces around CSV strings

- **Found** while the manual's [contradictions](../clients/contradictions-in-the-manual.md) were settled.
- **How it showed.** With `--verbatim`, the cards `" c"` and `"c"` were stored as one key, without a message.
- **Cause.** `CsvRowReader` stripped every cell before the option was consulted.
- **Fix.** Such a row is rejected. `--trim` drops the spaces as before, and `=" c"` keeps them.
  Keeping them by default was rejected: 0.2.0 stored these rows without the spaces, so importing a file again after the upgrade would have counted them twice.
- **Test.** `FileImporterTest.dropsNoSpacesFromAVerbatimStringUnlessAskedToTrim` failed in all three cases. The command was also run against three nodes.
- **Elsewhere.** JSON Lines, Kafka and arguments lose their spaces only with `--trim`. Numbers, booleans and times are still stripped, which changes no value.
- **Cost.** An import of a padded file with `--verbatim` now also needs `--trim`.
