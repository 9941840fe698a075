# Conflicts with a far time

A review of the history store noted that on a stream without a retention, a conflicting request recorded any time. A later retention could then never drop that segment.

**Fix.** A request that is more than 10 s ahead is `invalid_input` whether or not its id is used, as it already was with a retention. `AppendTest` asserted the conflict for the highest time, and now asserts this refusal, as does the model of `ModelPropertyTest`.

**Open.** Segments are dropped whole and never rewritten. So a far time that an earlier release recorded still keeps its segment, as do newer events after a retention is shortened, and outcomes of 0.1.0 stay in the feed.
