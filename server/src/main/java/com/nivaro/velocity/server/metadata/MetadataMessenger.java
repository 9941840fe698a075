package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.function.Consumer;

/** Frames the messages between the metadata services of two nodes: a type code and a body. */
final class MetadataMessenger {
    /** The kinds of message. */
    enum MessageType {
        /** Between the group's replicas; the body belongs to the replication layer. */
        REPLICATION(1),
        /** A {@link NodeReport}. */
        REPORT(2),
        /** A committed state, for a node that may have an older one. */
        STATE(3),
        SNAPSHOT_REQUEST(4),
        SNAPSHOT(5);

        private final int code;

        MessageType(int code) {
            this.code = code;
        }

        static MessageType read(ByteReader reader) {
            int code = reader.readByte();
            for (MessageType type : values()) {
                if (type.code == code) {
                    return type;
                }
            }
            throw new MalformedDataException("unknown metadata message type %s".formatted(code));
        }
    }

    private final MetadataHost host;
    private int openPrefixOffset;

    MetadataMessenger(MetadataHost host) {
        this.host = host;
    }

    ByteWriter beginMessage(MessageType type, int nodeId) {
        ByteWriter writer = host.getPeerBuffer(nodeId);
        openPrefixOffset = writer.beginLengthPrefix();
        return writer.writeByte(type.code);
    }

    void endMessage(int nodeId) {
        host.getPeerBuffer(nodeId).endLengthPrefix(openPrefixOffset);
    }

    boolean hasRecentInput(int nodeId) {
        return host.hasRecentInput(nodeId);
    }

    boolean isWritable(int nodeId) {
        return host.isWritable(nodeId);
    }

    /** Drops the message if the link is down or full. */
    void sendMessage(MessageType type, int nodeId, Consumer<ByteWriter> bodyEncoder) {
        if (isWritable(nodeId)) {
            bodyEncoder.accept(beginMessage(type, nodeId));
            endMessage(nodeId);
        }
    }
}
