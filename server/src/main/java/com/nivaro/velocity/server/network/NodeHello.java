package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FrameType;
import com.nivaro.velocity.protocol.Hello;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.Responses;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.config.NodeConfig;
import java.util.Arrays;

/**
 * The handshake between two nodes. {@link Hello} is followed by the sender's id, the id of the node it expects, its
 * cluster fingerprint and its founder checksum. The answer is a response to request id 0.
 */
public final class NodeHello {
    public static final int MAX_FRAME_BYTES = 1024;

    private final NodeConfig config;
    private final byte[] fingerprint;
    private final ClusterView view;

    /** For a node that has no metadata yet. */
    public NodeHello(NodeConfig config, byte[] fingerprint) {
        this(config, fingerprint, new ClusterView(config.createInitialMetadata(), config));
    }

    public NodeHello(NodeConfig config, byte[] fingerprint, ClusterView view) {
        this.view = view;
        this.config = config;
        this.fingerprint = fingerprint;
    }

    public ByteWriter createFrame(Hello hello, int targetNodeId) {
        ByteWriter writer = new ByteWriter();
        int prefixOffset = FrameType.HELLO.beginFrame(writer);
        hello.write(writer);
        writer.writeVarLong(config.nodeId()).writeVarLong(targetNodeId).writeSizedBytes(fingerprint);
        writer.writeInt(computeFounderChecksum()).endLengthPrefix(prefixOffset);
        return writer;
    }

    /** Throws {@link MalformedDataException}, with the other node's reason, unless {@code answer} accepts. */
    public static void requireAcceptance(ByteReader answer) {
        if (readStatus(answer) != Responses.STATUS_OK) {
            throw new MalformedDataException("refused: " + answer.readString());
        }
    }

    /** Returns {@link Responses#STATUS_OK} or the wire code of a refusal. */
    public static int readStatus(ByteReader answer) {
        if (FrameType.read(answer) != FrameType.RESPONSE || answer.readVarLong() != 0) {
            throw new MalformedDataException("expected the answer to HELLO");
        }
        return answer.readByte();
    }

    static ByteWriter createAcceptance() {
        ByteWriter writer = new ByteWriter();
        writer.endLengthPrefix(Responses.beginAnswer(writer, 0));
        return writer;
    }

    /** Reads what follows {@link Hello} and returns the sender's id, if it is another node of this cluster. */
    int verifySender(Hello.Role role, ByteReader frame) {
        int senderId = frame.readVarInt();
        int targetId = frame.readVarInt();
        if (!Arrays.equals(frame.readSizedBytes(), fingerprint)) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "nodes %d and %d differ in cluster_id, partition_count or secret_file"
                            .formatted(senderId, config.nodeId()));
        }
        if (targetId != config.nodeId() || senderId == targetId) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "node %d expected node %d at the address of node %d"
                            .formatted(senderId, targetId, config.nodeId()));
        }
        if (view.getLayout().findNode(senderId) == null) {
            throw new VelocityException(
                    ErrorCode.NOT_FOUND,
                    view.getState().removedNodeIds().contains(senderId)
                            ? "node %d has been removed from the cluster".formatted(senderId)
                            : "node %d is not in the cluster; add it with `velocity node add`".formatted(senderId));
        }
        if (frame.readInt() != computeFounderChecksum() && role != Hello.Role.METADATA_COPY) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    ("nodes %d and %d were first started with different node ids or zones in nodes, or with different schemas; empty the data_directory "
                                    + "of the node that was wrong, and start it with join: true")
                            .formatted(senderId, config.nodeId()));
        }
        return senderId;
    }

    private int computeFounderChecksum() {
        return view.getState().founderChecksum()
                ^ Long.hashCode(view.getSchema().getFirstVersion().getFingerprint());
    }
}
