package com.nivaro.velocity.engine.host;

/**
 * Which checkpoint a replica needs.
 *
 * @param sourceNodeId a node whose checkpoint is known to be suitable
 * @param minimumIndex the lowest acceptable log index
 * @param minimumEpoch the first epoch of the replica's timeline. Another node's checkpoint is suitable too if it is of this
 *     epoch or a later one, and that node's replica is intact.
 * @param trustsOwnRecords whether the records of the replica's checkpoint may be kept, so that only later ones are copied
 */
public record FetchRequest(int sourceNodeId, long minimumIndex, long minimumEpoch, boolean trustsOwnRecords) {}
