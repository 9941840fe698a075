package com.nivaro.velocity.engine.write;

/**
 * A log entry that the owner has not applied yet. It refers to no {@link PendingWrite}, because reading one after the
 * commit would miss the cache.
 *
 * @param latches those of the writes behind its commands
 * @param weight the sum of their weights
 * @param budgetBytes the sum of what they count against the {@code RecordBudget}
 * @param answers the requests among them that no follower answers
 */
record ProposedEntry(long index, long[] latches, int weight, long budgetBytes, EntryAnswers answers) {}
