package com.nivaro.velocity.raft;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.util.List;

/**
 * The members of a partition and its quorum rules. A set of voters is a bit mask over their indexes.
 *
 * <p>The encoding is a version byte, then the voters, the learners and the outgoing voters of a joint configuration,
 * each a list of node id and zone. This release runs only configurations without learners or outgoing voters.
 */
final class Configuration {
    /** With more voters, a follower and the owner would not be a majority, which freshness rounds rely on. */
    private static final int MAX_VOTER_COUNT = 3;

    private static final int FORMAT_VERSION = 1;

    private final List<Member> voters;
    private final boolean[] commitQuorumByMask;

    Configuration(List<Member> voters) {
        long distinctCount = voters.stream().map(Member::nodeId).distinct().count();
        if (voters.isEmpty() || voters.size() > MAX_VOTER_COUNT || distinctCount != voters.size()) {
            throw new IllegalArgumentException(
                    "voters=%s must be 1 to %d distinct nodes".formatted(voters, MAX_VOTER_COUNT));
        }
        this.voters = List.copyOf(voters);
        commitQuorumByMask = new boolean[1 << voters.size()];
        long requiredZoneCount = Math.min(2, countZones(commitQuorumByMask.length - 1));
        for (int mask = 0; mask < commitQuorumByMask.length; mask++) {
            commitQuorumByMask[mask] = isMajority(mask) && countZones(mask) >= requiredZoneCount;
        }
    }

    static Configuration decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("configuration version=%d is not supported".formatted(version));
        }
        List<Member> voters = readMembers(reader);
        List<Member> learners = readMembers(reader);
        List<Member> outgoingVoters = readMembers(reader);
        if (!learners.isEmpty() || !outgoingVoters.isEmpty()) {
            throw new MalformedDataException("configuration has learners or outgoing voters, which are not supported");
        }
        reader.requireEnd();
        return new Configuration(voters);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
        for (List<Member> members : List.of(voters, List.<Member>of(), List.<Member>of())) {
            writer.writeList(
                    members, (member, out) -> out.writeVarLong(member.nodeId()).writeString(member.zone()));
        }
        return writer.toByteArray();
    }

    List<Integer> listPeers(int nodeId) {
        return voters.stream().map(Member::nodeId).filter(id -> id != nodeId).toList();
    }

    /** Returns the mask that holds only {@code nodeId}, or 0 if it is not a voter. */
    int getMask(int nodeId) {
        for (int index = 0; index < voters.size(); index++) {
            if (voters.get(index).nodeId() == nodeId) {
                return 1 << index;
            }
        }
        return 0;
    }

    /** Returns the priority of {@code nodeId} in elections: 0 for the preferred owner, then in rotation. */
    int getRank(int nodeId, int preferredOwnerId) {
        int distance = Integer.numberOfTrailingZeros(getMask(nodeId))
                - Integer.numberOfTrailingZeros(getMask(preferredOwnerId));
        return Math.floorMod(distance, voters.size());
    }

    boolean isMajority(int mask) {
        return 2 * Integer.bitCount(mask) > voters.size();
    }

    /** Returns whether {@code mask} is a majority that spans two zones, unless all voters share one zone. */
    boolean isCommitQuorum(int mask) {
        return commitQuorumByMask[mask];
    }

    private long countZones(int mask) {
        return voters.stream()
                .filter(voter -> (getMask(voter.nodeId()) & mask) != 0)
                .map(Member::zone)
                .distinct()
                .count();
    }

    private static List<Member> readMembers(ByteReader reader) {
        return reader.readList(in -> new Member(in.readVarInt(), in.readString()));
    }
}
