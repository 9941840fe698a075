package com.nivaro.velocity.engine.write;

import java.util.List;

/**
 * A log entry that the owner has not applied yet.
 *
 * @param writes the writes behind its commands
 * @param answers the requests among them that no follower answers
 */
record ProposedEntry(long index, List<PendingWrite> writes, EntryAnswers answers) {}
