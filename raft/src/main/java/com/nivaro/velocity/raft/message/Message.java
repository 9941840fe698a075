package com.nivaro.velocity.raft.message;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.GenerationState;
import com.nivaro.velocity.raft.log.LogPosition;

/** A message between the replicas of a partition: a type byte, the sender's epoch, then the record's components. */
public sealed interface Message {
    long epoch();

    void write(ByteWriter writer);

    static Message read(ByteReader reader) {
        int type = reader.readByte();
        long epoch = reader.readCounter();
        Message message = switch (type) {
            case Append.TYPE -> Append.read(epoch, reader);
            case Acknowledgement.TYPE -> Acknowledgement.read(epoch, reader);
            case VoteRequest.TYPE ->
                new VoteRequest(
                        epoch, reader.readBoolean(), reader.readLong(), reader.readVarInt(), LogPosition.read(reader));
            case Vote.TYPE ->
                new Vote(
                        epoch,
                        reader.readBoolean(),
                        reader.readLong(),
                        reader.hasRemaining() ? reader.readCounter() : 0);
            case EpochNotice.TYPE -> new EpochNotice(epoch);
            case VerifyRequest.TYPE -> new VerifyRequest(epoch, reader.readLong(), reader.readLong());
            case VerifyResponse.TYPE -> VerifyResponse.read(epoch, reader);
            case CopyRequest.TYPE -> new CopyRequest(epoch, LogPosition.read(reader));
            case CopyResponse.TYPE ->
                new CopyResponse(epoch, LogPosition.read(reader), reader.readCounter(), EntryBatch.read(reader, epoch));
            case CertificateRequest.TYPE -> new CertificateRequest(epoch, reader.readLong());
            case CertificateResponse.TYPE -> new CertificateResponse(epoch, reader.readLong(), reader.readLong());
            case RepairRequest.TYPE -> new RepairRequest(epoch, reader.readCounter());
            case RepairGrant.TYPE -> new RepairGrant(epoch, reader.readCounter());
            case GenerationRequest.TYPE ->
                new GenerationRequest(reader.readLong(), reader.readBoolean(), GenerationState.read(reader));
            case GenerationResponse.TYPE ->
                new GenerationResponse(
                        reader.readLong(), reader.readBoolean(), reader.readBoolean(), GenerationState.read(reader));
            default -> throw new MalformedDataException("raft message type=%s is unknown".formatted(type));
        };
        reader.requireEnd();
        return message;
    }

    /**
     * From the owner: entries, or a heartbeat if there are none.
     *
     * @param session rises whenever the owner restarts the stream of entries, so that it can ignore older rejections
     * @param durableIndex the owner's log is durable up to here, so a follower may have committed that far
     * @param peerNeededIndex the lowest index that some replica still needs
     * @param missingIndex if not 0, the follower needs a checkpoint that covers this entry
     * @param ownerRound the owner's latest freshness round
     * @param followerRound the latest round of {@code followerIncarnation}, proven at {@link #getReadIndex}; or 0
     */
    record Append(
            long epoch,
            int flags,
            long session,
            long commitIndex,
            long durableIndex,
            long peerNeededIndex,
            long missingIndex,
            long ownerRound,
            long followerIncarnation,
            long followerRound,
            EntryBatch batch)
            implements Message {
        static final int TYPE = 1;

        /** The follower answers at once, without waiting for its fsync. */
        public static final int URGENT = 1;

        /** The owner hands over: the follower starts an election without PreVote. */
        public static final int CAMPAIGN = 2;

        /** The owner and this follower are a commit quorum. */
        public static final int QUORUM = 4;

        /** The owner could not load its checkpoint, so a copy of it fails. */
        public static final int STATE_MISSING = 8;

        static Append read(long epoch, ByteReader reader) {
            return new Append(
                    epoch,
                    reader.readByte(),
                    reader.readCounter(),
                    reader.readCounter(),
                    reader.readCounter(),
                    reader.readCounter(),
                    reader.readCounter(),
                    reader.readCounter(),
                    reader.readLong(),
                    reader.readCounter(),
                    EntryBatch.read(reader, epoch));
        }

        /** Returns an index that covers everything committed on any replica when this message was sent. */
        public long getReadIndex() {
            return Math.max(commitIndex, durableIndex);
        }

        public boolean hasFlag(int flag) {
            return (flags & flag) != 0;
        }

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeByte(flags).writeVarLong(session);
            writer.writeVarLong(commitIndex).writeVarLong(durableIndex);
            writer.writeVarLong(peerNeededIndex).writeVarLong(missingIndex);
            writer.writeVarLong(ownerRound).writeLong(followerIncarnation).writeVarLong(followerRound);
            batch.write(writer);
        }
    }

    /**
     * From a follower.
     *
     * @param matchIndex the follower's log equals the owner's and is durable up to here
     * @param hint if {@link #REJECTED}, the follower's last entry that may match
     * @param targetVersion of the follower's {@code Membership}
     */
    record Acknowledgement(
            long epoch,
            int flags,
            long session,
            long matchIndex,
            LogPosition hint,
            long ownerRound,
            long incarnation,
            long followerRound,
            long targetVersion)
            implements Message {
        static final int TYPE = 2;

        /** The owner answers {@code followerRound} at once. */
        public static final int URGENT = 1;

        /** An append of this session did not continue the follower's log. */
        public static final int REJECTED = 2;

        public static final int VERIFIED = 4;

        /** The follower has a backlog to apply: the owner sends no entries. */
        public static final int PAUSED = 8;

        /** The follower could take over and serve at once, if it is a voter. */
        public static final int ELIGIBLE = 16;

        /** The flag bits from this one upwards hold the follower's {@code OwnershipPenalty}. */
        public static final int PENALTY_SHIFT = 6;

        static Acknowledgement read(long epoch, ByteReader reader) {
            return new Acknowledgement(
                    epoch,
                    reader.readVarInt(),
                    reader.readCounter(),
                    reader.readCounter(),
                    LogPosition.read(reader),
                    reader.readCounter(),
                    reader.readLong(),
                    reader.readCounter(),
                    reader.readCounter());
        }

        public boolean hasFlag(int flag) {
            return (flags & flag) != 0;
        }

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeVarLong(flags);
            hint.write(writer.writeVarLong(session).writeVarLong(matchIndex));
            writer.writeVarLong(ownerRound).writeLong(incarnation).writeVarLong(followerRound);
            writer.writeVarLong(targetVersion);
        }
    }

    /** Asks for a vote in {@code epoch} or, as a PreVote, whether one would be granted in the next epoch. */
    record VoteRequest(long epoch, boolean isPreVote, long incarnation, int rank, LogPosition last) implements Message {
        static final int TYPE = 3;

        @Override
        public void write(ByteWriter writer) {
            last.write(writer.writeByte(TYPE)
                    .writeVarLong(epoch)
                    .writeBoolean(isPreVote)
                    .writeLong(incarnation)
                    .writeVarLong(rank));
        }
    }

    /**
     * Grants a {@link VoteRequest}. A refusal is not sent.
     *
     * @param sharedIndex the voter's last entry, if that and the candidate's are of the preceding epoch; or 0, which is omitted
     */
    record Vote(long epoch, boolean isPreVote, long candidateIncarnation, long sharedIndex) implements Message {
        static final int TYPE = 4;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeBoolean(isPreVote).writeLong(candidateIncarnation);
            if (sharedIndex > 0) {
                writer.writeVarLong(sharedIndex);
            }
        }
    }

    /** Tells an owner or candidate that its epoch is over. */
    record EpochNotice(long epoch) implements Message {
        static final int TYPE = 5;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch);
        }
    }

    /** From an unverified replica; the nonce is that of its context, and the certificate that of its hard state. */
    record VerifyRequest(long epoch, long nonce, long certificate) implements Message {
        static final int TYPE = 6;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeLong(nonce).writeLong(certificate);
        }
    }

    /**
     * The sender's state when it saw {@code nonce}, sent once that state is durable.
     *
     * @param completedVersion of the sender's {@code Membership}, as is {@code targetVersion}
     * @param required what the requester's log must reach: {@code last}, or more if the sender still recovers a lost disk
     */
    record VerifyResponse(
            long epoch,
            long nonce,
            int flags,
            long completedVersion,
            long targetVersion,
            LogPosition last,
            LogPosition required)
            implements Message {
        static final int TYPE = 7;

        public static final int VERIFIED = 1;

        /** The sender's disk is lost, and it does not know how much it has acknowledged. */
        public static final int LOST = 2;

        /** The sender is the owner, and has proven that the requester is not a voter. */
        public static final int LEARNER = 4;

        /** The sender confirms the request's certificate. */
        public static final int CERTIFIED = 8;

        /** The sender is unverified, and its disk is known to be a copy. */
        public static final int SUSPECT = 16;

        /** The sender is unverified, and a voter may yet show that its disk is an old copy. */
        public static final int UNCOMPARED = 32;

        /** The sender is unverified, and its disk may be a snapshot that no other voter than the requester can expose. */
        public static final int UNCONFIRMED = 64;

        static VerifyResponse read(long epoch, ByteReader reader) {
            return new VerifyResponse(
                    epoch,
                    reader.readLong(),
                    reader.readByte(),
                    reader.readCounter(),
                    reader.readCounter(),
                    LogPosition.read(reader),
                    LogPosition.read(reader));
        }

        public boolean hasFlag(int flag) {
            return (flags & flag) != 0;
        }

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeLong(nonce).writeByte(flags);
            last.write(writer.writeVarLong(completedVersion).writeVarLong(targetVersion));
            required.write(writer);
        }
    }

    /** From an unverified replica without an owner; {@code hint} is its last entry that may match. */
    record CopyRequest(long epoch, LogPosition hint) implements Message {
        static final int TYPE = 8;

        @Override
        public void write(ByteWriter writer) {
            hint.write(writer.writeByte(TYPE).writeVarLong(epoch));
        }
    }

    /** Part of a log that ends at {@code last}; {@code missingIndex} is as in {@link Append}. */
    record CopyResponse(long epoch, LogPosition last, long missingIndex, EntryBatch batch) implements Message {
        static final int TYPE = 9;

        @Override
        public void write(ByteWriter writer) {
            last.write(writer.writeByte(TYPE).writeVarLong(epoch));
            batch.write(writer.writeVarLong(missingIndex));
        }
    }

    /** From a replica in {@code Suspension}. */
    record CertificateRequest(long epoch, long incarnation) implements Message {
        static final int TYPE = 10;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeLong(incarnation);
        }
    }

    /** Answers the {@link CertificateRequest} of {@code incarnation}. */
    record CertificateResponse(long epoch, long incarnation, long certificate) implements Message {
        static final int TYPE = 11;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeLong(incarnation).writeLong(certificate);
        }
    }

    /** From a follower whose checkpoint is damaged, and that needs one at {@code appliedIndex} or later. */
    record RepairRequest(long epoch, long appliedIndex) implements Message {
        static final int TYPE = 12;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeVarLong(appliedIndex);
        }
    }

    /** Allows a follower to stop applying and to copy the owner's checkpoint, which is at {@code checkpointIndex}. */
    record RepairGrant(long epoch, long checkpointIndex) implements Message {
        static final int TYPE = 13;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch).writeVarLong(checkpointIndex);
        }
    }

    /** Asks the receiver to store the sender's generation. Its epoch is 0, so that it deposes no owner. */
    record GenerationRequest(long nonce, boolean isVerified, GenerationState state) implements Message {
        static final int TYPE = 14;

        @Override
        public long epoch() {
            return 0;
        }

        @Override
        public void write(ByteWriter writer) {
            state.write(writer.writeByte(TYPE)
                    .writeVarLong(epoch())
                    .writeLong(nonce)
                    .writeBoolean(isVerified));
        }
    }

    /**
     * The sender's durable state after the {@link GenerationRequest} of {@code nonce}.
     *
     * @param isConfirming whether the sender is a voter whose disk is verified or has a marker
     */
    record GenerationResponse(long nonce, boolean isVerified, boolean isConfirming, GenerationState state)
            implements Message {
        static final int TYPE = 15;

        @Override
        public long epoch() {
            return 0;
        }

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(epoch()).writeLong(nonce);
            state.write(writer.writeBoolean(isVerified).writeBoolean(isConfirming));
        }
    }
}
