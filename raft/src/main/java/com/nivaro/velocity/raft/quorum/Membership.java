package com.nivaro.velocity.raft.quorum;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.List;

/**
 * What the cluster map says about one group. The log decides who votes; the owner moves it toward {@code targetVoters}.
 *
 * @param voters the result of the last change that is known to be complete, or the initial voters
 * @param completedVersion the target version of that change; 0 for the initial voters
 * @param targetVersion rises whenever {@code targetVoters} change
 * @param holderIds every node that keeps a replica; those that do not vote are learners
 */
public record Membership(
        List<Member> voters,
        long completedVersion,
        List<Member> targetVoters,
        long targetVersion,
        List<Integer> holderIds,
        int preferredOwnerId) {
    public static Membership fromLayout(ClusterLayout layout, int partition) {
        return new Membership(
                toMembers(layout.getReplicas(partition)),
                layout.getCompletedTargetVersion(partition),
                toMembers(layout.getTargetReplicas(partition)),
                layout.getTargetVersion(partition),
                layout.getHolders(partition).stream().map(NodeAddress::id).toList(),
                layout.getPreferredOwner(partition).id());
    }

    /** Returns the membership of a group that has never changed. */
    public static Membership createInitial(List<Member> voters, int preferredOwnerId) {
        return new Membership(
                voters, 0, voters, 0, voters.stream().map(Member::nodeId).toList(), preferredOwnerId);
    }

    public boolean isOlderThan(Membership other) {
        return targetVersion < other.targetVersion || completedVersion < other.completedVersion;
    }

    private static List<Member> toMembers(List<NodeAddress> nodes) {
        return nodes.stream().map(node -> new Member(node.id(), node.zone())).toList();
    }
}
