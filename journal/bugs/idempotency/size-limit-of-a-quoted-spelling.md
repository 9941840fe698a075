# After accepted data loss, the retry of a large decision got `too_large`

- **Found by** an independent test of decisions after accepted data loss.
- **Symptom.** 23 of the 37 largest accepted decisions were refused when they were repeated, although all were kept.
- **Cause.** The client applied the size limit to the [`BIND` of the quoted spelling](lost-quoted-binding.md) too. A quoted UUID is not packed, and takes 23 more bytes.
- **Fix.** The limit applies to the unquoted spelling only. Nodes limit only the parameters.
- **Test.** Both cases of `LostQuotedBindingTest.appliesTheSizeLimitToTheUnquotedSpelling` failed before. The finder's script passes on real processes: for an upgraded cluster, for quoted keys, and for its control.
- **Cost.** None.
- **Elsewhere.** The same change covers a request that keeps its quotes in a cluster of 0.1.0, or has a quoted binding.
