# Reads of a rewritten segment failed with `overloaded`

- **Found** by an independent test of [the rewrite of segments](../retention/expired-events-beside-newer-ones.md).
- **How it showed.** 10,000 events repeated two strings of 1 KB. After a retention was shortened, almost half of a batch of 2,000 reads failed on a busy machine. No answer was wrong.
- **Cause.** The rows of a block of 4 KiB become one item with its texts inline, which had no size limit, and a lookup reads whole items.
- **Fix.** A rewrite that would produce an item of over 256 KiB waits for half a retention, like one that would double the segment.
- **Test.** `SegmentExpiryTest.inlinesNoTextsThatWouldMakeEachLookupReadMegabytes` failed before the fix. On real processes, all 2,000 reads now succeed.
- **Cost.** The expired events of such a segment stay on disk, at worst until the whole segment has expired. Such a segment [now keeps its dictionary](../retention/expired-events-beside-long-strings.md) instead.
- **Elsewhere.** The check of the segment's growth omits the last item, which now has that bound too.
