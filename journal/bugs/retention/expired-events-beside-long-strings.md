# Expired events stayed on disk beside long repeated strings

- **Found** as the cost of [bounding rewritten blocks](../storage/large-rewritten-blocks.md).
- **How it showed.** An expired event stayed in a segment whose other events repeated two strings of 1 KB.
- **Cause.** A rewrite made all texts inline, and was deferred if the result was too large.
- **Fix.** `GroupCopier` copies the remaining rows with their ordinals. If inline texts exceed a bound, the segment stores those groups and keeps its dictionary.
- **Test.** `SegmentExpiryTest.deletesAnExpiredEventBesideLongRepeatedStrings` was an expected failure.
- **Cost.** Such a rewrite discards a first attempt. The keys and repeated strings of its expired events stay in the dictionary, as they do while any other segment uses it.
- **Elsewhere.** A rewrite that would double its segment was deferred too, and has the same fix.
