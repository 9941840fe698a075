package com.nivaro.velocity.raft.role;

/**
 * A replica's side of replication within one epoch. A candidate is a follower whose {@link Election} is campaigning,
 * because it still accepts entries during a PreVote.
 */
public sealed interface Role permits FollowerRole, OwnerRole {
    void advanceCommitIndex();
}
