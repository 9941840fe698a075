package com.nivaro.velocity.raft.quorum;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The voters of a partition and its quorum rules. A joint configuration also has outgoing voters, and needs a quorum of
 * each half. A set of voters is a bit mask over their indexes.
 *
 * <p>The encoding is a format byte, the target version, the voters and the outgoing voters.
 */
public final class Configuration {
    /** One replica per zone. With more, a follower's freshness round would cost two round trips. */
    private static final int MAX_VOTER_COUNT = 3;

    private static final int FORMAT_VERSION = 2;

    private final long version;
    private final List<Member> voters;
    private final List<Member> outgoingVoters;

    /** Of both halves, starting with {@link #voters}. */
    private final List<Integer> voterIds;

    private final boolean[] majorityByMask;
    private final boolean[] commitQuorumByMask;

    /** {@code version} is the {@link Membership#targetVersion} that named {@code voters}. */
    public Configuration(long version, List<Member> voters, List<Member> outgoingVoters) {
        requireValidHalf(voters);
        if (!outgoingVoters.isEmpty()) {
            requireValidHalf(outgoingVoters);
        }
        this.version = version;
        this.voters = List.copyOf(voters);
        this.outgoingVoters = List.copyOf(outgoingVoters);
        voterIds = Stream.concat(voters.stream(), outgoingVoters.stream())
                .map(Member::nodeId)
                .distinct()
                .toList();
        majorityByMask = new boolean[1 << voterIds.size()];
        commitQuorumByMask = new boolean[majorityByMask.length];
        for (int mask = 0; mask < majorityByMask.length; mask++) {
            majorityByMask[mask] = holdsInEachHalf(mask, Configuration::isMajorityOf);
            commitQuorumByMask[mask] = majorityByMask[mask] && holdsInEachHalf(mask, Configuration::spansTwoZones);
        }
    }

    public static Configuration decode(byte[] encoded) {
        return read(new ByteReader(encoded));
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeVarLong(version);
        for (List<Member> members : List.of(voters, outgoingVoters)) {
            writer.writeList(
                    members, (member, out) -> out.writeVarLong(member.nodeId()).writeString(member.zone()));
        }
        return writer.toByteArray();
    }

    public long getVersion() {
        return version;
    }

    public boolean isJoint() {
        return !outgoingVoters.isEmpty();
    }

    /** Returns the first step toward the target of {@code membership}: joint, unless the voters stay the same. */
    public Configuration beginChange(Membership membership) {
        boolean isUnchanged = Set.copyOf(voters).equals(Set.copyOf(membership.targetVoters()));
        return new Configuration(
                membership.targetVersion(), membership.targetVoters(), isUnchanged ? List.of() : voters);
    }

    public Configuration leaveJoint() {
        return new Configuration(version, voters, List.of());
    }

    /** Returns whether this configuration precedes the final one of {@code completedVersion}. */
    public boolean isSupersededBy(long completedVersion) {
        return version < completedVersion || (version == completedVersion && isJoint());
    }

    public List<Integer> getVoterIds() {
        return voterIds;
    }

    /** Returns the mask that holds only {@code nodeId}, or 0 if it is not a voter. */
    public int getMask(int nodeId) {
        int index = voterIds.indexOf(nodeId);
        return index < 0 ? 0 : 1 << index;
    }

    /** Returns whether {@code mask} holds a voter that stays after the joint configuration. */
    public boolean hasRemainingVoter(int mask) {
        return (mask & ((1 << voters.size()) - 1)) != 0;
    }

    /** Returns the priority of {@code nodeId} in elections: 0 for the preferred owner, then in rotation. */
    public int getRank(int nodeId, int preferredOwnerId) {
        int index = voterIds.indexOf(nodeId);
        return index < 0 || index >= voters.size()
                ? voters.size()
                : Math.floorMod(index - Math.max(0, voterIds.indexOf(preferredOwnerId)), voters.size());
    }

    public boolean isMajority(int mask) {
        return majorityByMask[mask];
    }

    /** Returns whether {@code mask} is in each half a majority that spans two zones, unless the half has only one. */
    public boolean isCommitQuorum(int mask) {
        return commitQuorumByMask[mask];
    }

    private boolean holdsInEachHalf(int mask, BiPredicate<List<Member>, List<Member>> condition) {
        return Stream.of(voters, outgoingVoters)
                .filter(half -> !half.isEmpty())
                .allMatch(half -> condition.test(
                        half.stream()
                                .filter(voter -> (getMask(voter.nodeId()) & mask) != 0)
                                .toList(),
                        half));
    }

    private static boolean isMajorityOf(List<Member> subset, List<Member> half) {
        return 2 * subset.size() > half.size();
    }

    private static boolean spansTwoZones(List<Member> subset, List<Member> half) {
        return countZones(subset) >= Math.min(2, countZones(half));
    }

    private static long countZones(List<Member> members) {
        return members.stream().map(Member::zone).distinct().count();
    }

    private static void requireValidHalf(List<Member> half) {
        long distinctCount = half.stream().map(Member::nodeId).distinct().count();
        if (half.isEmpty() || half.size() > MAX_VOTER_COUNT || distinctCount != half.size()) {
            throw new IllegalArgumentException(
                    "voters=%s must be 1 to %s distinct nodes".formatted(half, MAX_VOTER_COUNT));
        }
    }

    /** Reads a configuration that ends the input. */
    public static Configuration read(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException("configuration format=%s is not supported".formatted(formatVersion));
        }
        try {
            Configuration configuration =
                    new Configuration(reader.readCounter(), readMembers(reader), readMembers(reader));
            reader.requireEnd();
            return configuration;
        } catch (IllegalArgumentException exception) {
            throw new MalformedDataException("invalid configuration: " + exception.getMessage());
        }
    }

    private static List<Member> readMembers(ByteReader reader) {
        return reader.readList(in -> new Member(in.readVarInt(), in.readString()));
    }
}
