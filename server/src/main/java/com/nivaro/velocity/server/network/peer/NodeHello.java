package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.ClusterView;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The handshake between two nodes. {@link Hello} is followed by the sender's id, the id of the node it expects, its
 * cluster fingerprint, the checksum of the initial members, the feature levels that it supports and those of its
 * metadata. The answer is a response to request id 0.
 */
public final class NodeHello {
    /** Has room for the restore tokens of the largest cluster. */
    public static final int MAX_FRAME_BYTES = 5 << 10;

    private static final String REFUSAL_PREFIX = "refused: ";

    // These texts are part of the protocol: their error code is also that of refusals by the expected node.
    private static final String OTHER_CLUSTER_TEXT = "differ in cluster_id, partition_count or secret_file";
    private static final String OTHER_NODE_TEXT = "at the address of node";
    private static final String STARTING_TEXT = "is starting, and recovers its data";

    private final NodeConfig config;
    private final byte[] fingerprint;
    private final ClusterView view;
    private final UnlistedPeers unlistedPeers;
    private final Map<Integer, FeatureRange> supportedLevelsByNodeId = new ConcurrentHashMap<>();

    /** For a node that has no metadata yet. */
    public NodeHello(NodeConfig config, byte[] fingerprint) {
        this(config, fingerprint, new ClusterView(config.createInitialMetadata(), config));
    }

    public NodeHello(NodeConfig config, byte[] fingerprint, ClusterView view) {
        this.view = view;
        this.config = config;
        this.fingerprint = fingerprint;
        unlistedPeers = new UnlistedPeers(config);
    }

    public UnlistedPeers getUnlistedPeers() {
        return unlistedPeers;
    }

    /** Returns whether the last handshake from {@code nodeId} was of a build that supports {@code level}. */
    public boolean hasShownSupport(int nodeId, int level) {
        FeatureRange range = supportedLevelsByNodeId.get(nodeId);
        return range != null && range.supportsLevel(level);
    }

    public ByteWriter createFrame(Hello hello, int targetNodeId) {
        return createFrame(hello, targetNodeId, _ -> {});
    }

    /** As {@link #createFrame(Hello, int)}, with a request at the end of the frame. */
    public ByteWriter createFrame(Hello hello, int targetNodeId, Consumer<ByteWriter> requestEncoder) {
        return createFrame(hello, targetNodeId, computeInitialMembersChecksum(), requestEncoder);
    }

    private ByteWriter createFrame(Hello hello, int targetNodeId, int checksum, Consumer<ByteWriter> requestEncoder) {
        ByteWriter writer = new ByteWriter();
        int prefixOffset = FrameType.HELLO.beginFrame(writer);
        hello.write(writer);
        writer.writeVarLong(config.nodeId()).writeVarLong(targetNodeId).writeSizedBytes(fingerprint);
        config.environment().supportedLevels().write(writer.writeInt(checksum));
        view.getState().featureLevels().write(writer);
        requestEncoder.accept(writer);
        writer.endLengthPrefix(prefixOffset);
        return writer;
    }

    /** Returns a {@code FOUNDING} frame whose checksum omits the configured schema, which a restore does not use. */
    public ByteWriter createRestoreFrame(int targetNodeId, Consumer<ByteWriter> requestEncoder) {
        return createFrame(
                new Hello(Hello.Role.FOUNDING, 0),
                targetNodeId,
                view.getState().initialMembersChecksum(),
                requestEncoder);
    }

    /** Throws {@link MalformedDataException}, with the other node's reason, unless {@code answer} accepts. */
    public static void requireAcceptance(ByteReader answer) {
        try {
            Responses.readHelloAnswer(answer);
        } catch (VelocityException refusal) {
            throw new MalformedDataException(REFUSAL_PREFIX + refusal.getMessage());
        }
    }

    /** Returns whether {@code refusal}, from {@link #requireAcceptance}, says that {@code nodeId} has been removed. */
    public static boolean reportsRemoval(MalformedDataException refusal, int nodeId) {
        return String.valueOf(refusal.getMessage()).endsWith(describeRemoval(nodeId));
    }

    /** Returns whether {@code failure}, from {@link #requireAcceptance}, shows that the expected node is running. */
    public static boolean isRefusalByTarget(MalformedDataException failure) {
        String message = String.valueOf(failure.getMessage());
        return message.startsWith(REFUSAL_PREFIX)
                && !message.contains(OTHER_CLUSTER_TEXT)
                && !message.contains(OTHER_NODE_TEXT);
    }

    public static VelocityException createStartRefusal(int nodeId) {
        return new VelocityException(ErrorCode.NO_QUORUM, "node %s %s".formatted(nodeId, STARTING_TEXT));
    }

    /** Returns whether {@code failure}, from {@link #requireAcceptance}, is that of {@link #createStartRefusal}. */
    public static boolean reportsStart(MalformedDataException failure) {
        return String.valueOf(failure.getMessage()).endsWith(STARTING_TEXT);
    }

    /** The text is part of the protocol: its error code is also that for a node that has not been added yet. */
    private static String describeRemoval(int nodeId) {
        return "node %s has been removed from the cluster".formatted(nodeId);
    }

    public static ByteWriter createAcceptance() {
        ByteWriter writer = new ByteWriter();
        writer.endLengthPrefix(Responses.beginAnswer(writer, 0));
        return writer;
    }

    /** Reads what follows {@link Hello} and returns the sender's id, if it has this cluster's settings. */
    public int verifyCluster(ByteReader frame) {
        int senderId = frame.readVarInt();
        int targetId = frame.readVarInt();
        if (!Arrays.equals(frame.readSizedBytes(), fingerprint)) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "nodes %s and %s %s".formatted(senderId, config.nodeId(), OTHER_CLUSTER_TEXT));
        }
        if (targetId != config.nodeId() || senderId == targetId) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "node %s expected node %s %s %s".formatted(senderId, targetId, OTHER_NODE_TEXT, config.nodeId()));
        }
        return senderId;
    }

    /** As {@link #verifyCluster}, and requires that the sender is a member with compatible feature levels. */
    public int verifySender(Hello.Role role, ByteReader frame) {
        int senderId = verifyCluster(frame);
        if (view.getLayout().findNode(senderId) == null) {
            boolean isRemoved = view.getState().removedNodeIds().contains(senderId);
            if (role == Hello.Role.PEER && !isRemoved) {
                recordUnlistedPeer(senderId, frame);
            }
            throw new VelocityException(
                    ErrorCode.NOT_FOUND,
                    isRemoved
                            ? describeRemoval(senderId)
                            : "node %s is not in the cluster; add it with `velocity node add`".formatted(senderId));
        }
        if (!acceptsChecksum(role, frame.readInt())) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    ("nodes %s and %s differ in the node ids, zones or schema that they first started with, or stem from different runs of `velocity cluster init`; "
                                    + "correct the configuration of the wrong node, and empty its data_directory")
                            .formatted(senderId, config.nodeId()));
        }
        FeatureRange senderRange = FeatureRange.read(frame);
        FeatureLevels senderLevels = FeatureLevels.read(frame);
        supportedLevelsByNodeId.put(senderId, senderRange);
        // A node that copies the metadata has no levels yet, and checks those that it receives.
        if (role != Hello.Role.METADATA_COPY) {
            requireSupport(senderId, senderRange, view.getState().featureLevels());
            requireSupport(config.nodeId(), config.environment().supportedLevels(), senderLevels);
        }
        if (role == Hello.Role.PEER && frame.hasRemaining()) {
            ByteReader trailer = new ByteReader(frame.getArray(), frame.getOffset(), frame.getRemaining());
            PeerProcesses.skipProcessIds(trailer);
            unlistedPeers.compareAddress(view.getKnownNode(senderId), trailer);
        }
        return senderId;
    }

    private void recordUnlistedPeer(int senderId, ByteReader frame) {
        if (acceptsChecksum(Hello.Role.PEER, frame.readInt())) {
            FeatureRange.read(frame);
            FeatureLevels.read(frame);
            PeerProcesses.skipProcessIds(frame);
            unlistedPeers.recordRefusal(senderId, frame);
        }
    }

    /** The other node's {@code levels} may be outdated, so only their {@code requiredLevel} must be in {@code range}. */
    private static void requireSupport(int nodeId, FeatureRange range, FeatureLevels levels) {
        if (!range.supportsLevel(levels.requiredLevel())) {
            throw new VelocityException(ErrorCode.INCOMPATIBLE, range.describeMismatch(nodeId, levels));
        }
    }

    private boolean acceptsChecksum(Hello.Role role, int checksum) {
        return role == Hello.Role.METADATA_COPY
                || checksum == computeInitialMembersChecksum()
                || (role == Hello.Role.FOUNDING && checksum == view.getState().initialMembersChecksum());
    }

    private int computeInitialMembersChecksum() {
        return view.getState().initialMembersChecksum()
                ^ Long.hashCode(view.getSchema().getOriginChecksum());
    }
}
