package com.nivaro.velocity.server.security;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.List;
import java.util.function.Supplier;

/**
 * Authorizes the requests of one binary connection, whose roles are resolved once. A caller that has a role on every
 * stream costs a table lookup per request. Confined to the connection's thread.
 */
public final class FrameAuthorizer {
    private final NodeSecurity security;
    private final Caller caller;
    private final List<String> streamNames;
    private final int[] roleMasksByStreamId;
    private final int wildcardRoleMask;
    private final int combinedRoleMask;

    /** By the code of a frame type: set once it is known to be allowed whatever its body holds, and not audited. */
    private final boolean[] unconditionalFlags = new boolean[256];

    public FrameAuthorizer(NodeSecurity security, Caller caller, SchemaDescriptor schema) {
        this.security = security;
        this.caller = caller;
        streamNames =
                schema.streams().stream().map(SchemaDescriptor.Stream::name).toList();
        roleMasksByStreamId =
                streamNames.stream().mapToInt(caller.principal()::getRoleMask).toArray();
        wildcardRoleMask = caller.principal().getRoleMask(Principal.ALL_STREAMS);
        combinedRoleMask = caller.principal().getCombinedRoleMask();
    }

    public Caller getCaller() {
        return caller;
    }

    /** Returns false once the connection's credential has been removed or its roles have changed. */
    public boolean isCurrent() {
        return security.isCurrent(caller);
    }

    /**
     * Returns whether the request in {@code frame}, which is not advanced, may be executed. If not, the refusal has
     * been written to {@code responseBuffer}.
     *
     * @throws MalformedDataException if the frame has no valid request header
     */
    public boolean authorizeRequest(ByteReader frame, Supplier<ByteWriter> responseBuffer) {
        int code = frame.getArray()[frame.getOffset()] & 0xFF;
        if (unconditionalFlags[code]) {
            return true;
        }
        ByteReader reader = new ByteReader(frame.getArray(), frame.getOffset(), frame.getRemaining());
        FrameType type = FrameType.read(reader);
        long requestId = reader.readVarLong();
        int partition = reader.readVarInt();
        reader.readVarLong();
        try {
            // A mark in the metadata group registers a source of one stream.
            boolean isMark = type == FrameType.MARK_HISTORY;
            Access access = isMark && partition == ClusterLayout.METADATA_PARTITION
                    ? Access.APPEND_TO_STREAM
                    : FrameAccess.getAccess(type);
            if (access == Access.ADMINISTER_CLUSTER) {
                security.requireAccess(caller, access, Principal.ALL_STREAMS, describeOperation(type));
                security.recordAdminAction(caller, describeOperation(type), describeAction(type, partition, reader));
                if (type == FrameType.BACKUP_STEP) {
                    security.recordBackupCaller(BackupTicket.read(reader), caller);
                }
            } else if (access.isGrantedBy(access.isPerStream() ? wildcardRoleMask : combinedRoleMask)) {
                unconditionalFlags[code] = !isMark;
            } else {
                authorizeStream(type, access, reader);
            }
            return true;
        } catch (VelocityException refusal) {
            Responses.writeError(
                    responseBuffer.get(), requestId, refusal.getCode(), String.valueOf(refusal.getMessage()));
        } catch (MalformedDataException exception) {
            Responses.writeError(
                    responseBuffer.get(),
                    requestId,
                    ErrorCode.INVALID_INPUT,
                    "malformed request: " + exception.getMessage());
        }
        return false;
    }

    private void authorizeStream(FrameType type, Access access, ByteReader body) {
        int streamId = access.isPerStream() ? FrameAccess.readStreamId(type, access, body) : FrameAccess.NO_STREAM;
        boolean isKnown = streamId < roleMasksByStreamId.length;
        if (!isKnown || !access.isGrantedBy(roleMasksByStreamId[streamId])) {
            security.requireAccess(
                    caller,
                    access,
                    isKnown ? streamNames.get(streamId) : Principal.ALL_STREAMS,
                    describeOperation(type));
        }
    }

    private static String describeAction(FrameType type, int partition, ByteReader body) {
        return type == FrameType.METADATA_COMMAND
                ? "dry_run=" + body.readBoolean() + " " + MetadataCommand.read(body)
                : "partition=" + partition;
    }

    private static String describeOperation(FrameType type) {
        return "binary:" + type;
    }
}
