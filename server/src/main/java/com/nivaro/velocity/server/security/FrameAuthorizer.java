package com.nivaro.velocity.server.security;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Authorizes the requests of one binary connection, whose roles are resolved once. A caller that has a role on every
 * stream costs a table lookup per request. Confined to the connection's thread.
 */
public final class FrameAuthorizer {
    /** The request names no stream, and so needs its role on all of them. */
    private static final int NO_STREAM = Integer.MAX_VALUE;

    private final NodeSecurity security;
    private final Caller caller;
    private final List<String> streamNames;
    private final int[] roleMasksByStreamId;
    private final int wildcardRoleMask;
    private final int combinedRoleMask;

    /** The types that are known to be allowed whatever their body holds, and are not audited. */
    private final Set<FrameType> unconditionalTypes = EnumSet.noneOf(FrameType.class);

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
     * Returns whether the request, whose {@code body} is not advanced, may be executed. If not, the refusal has been
     * written to {@code responseBuffer}.
     */
    public boolean authorizeRequest(RequestHeader header, ByteReader body, Supplier<ByteWriter> responseBuffer) {
        FrameType type = header.getType();
        if (unconditionalTypes.contains(type)) {
            return true;
        }
        ByteReader reader = new ByteReader(body.getArray(), body.getOffset(), body.getRemaining());
        long requestId = header.getRequestId();
        int partition = header.getPartition();
        try {
            // A mark in the metadata group registers a source of one stream.
            boolean isMark = type == FrameType.MARK_HISTORY;
            Access access = isMark && partition == ClusterLayout.METADATA_PARTITION
                    ? Access.APPEND_TO_STREAM
                    : type.getAccess();
            // A feature set reads other keys on behalf of an append.
            boolean mayLackFeatureRole = type == FrameType.APPEND && !Access.READ_STREAM.isGrantedBy(wildcardRoleMask);
            if (access == Access.ADMINISTER_CLUSTER) {
                security.requireAccess(caller, access, Principal.ALL_STREAMS, describeOperation(type));
                // An archive sends hundreds of requests per second, so only its first read and its claims are audited.
                if (type != FrameType.REPORT_ARCHIVE
                        || ArchiveReport.read(reader).action() != ArchiveReport.Action.ADVANCE) {
                    security.recordAdminAction(
                            caller, describeOperation(type), describeAction(type, partition, reader));
                }
                if (type == FrameType.READ_LOG) {
                    unconditionalTypes.add(type);
                }
                if (type == FrameType.BACKUP_STEP) {
                    security.recordBackupCaller(BackupTicket.read(reader), caller);
                }
            } else if (access == Access.ERASE_IN_STREAM && type.getKind() != FrameType.Kind.READ) {
                authorizeErasure(type, partition, reader);
            } else if (type == FrameType.REPORT_LOST_POSITION && access.isGrantedBy(combinedRoleMask)) {
                // It can stop the decisions of the partition.
                security.recordAdminAction(caller, describeOperation(type), describeAction(type, partition, reader));
            } else if (access.isGrantedBy(access.isPerStream() ? wildcardRoleMask : combinedRoleMask)) {
                if (!isMark && !mayLackFeatureRole) {
                    unconditionalTypes.add(type);
                }
            } else {
                authorizeStream(type, access, reader);
            }
            if (mayLackFeatureRole && AppendBody.hasFlag(body, RequestFlags.HAS_FEATURES)) {
                authorizeStream(
                        type, Access.READ_STREAM, reader.wrap(body.getArray(), body.getOffset(), body.getRemaining()));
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

    /** An erasure cannot be undone, so it is audited whatever the caller's role. */
    private void authorizeErasure(FrameType type, int partition, ByteReader body) {
        int streamId = body.readVarInt();
        String stream = streamId < streamNames.size() ? streamNames.get(streamId) : Principal.ALL_STREAMS;
        security.requireAccess(caller, Access.ERASE_IN_STREAM, stream, describeOperation(type));
        security.recordAdminAction(caller, describeOperation(type), "stream=" + stream + " partition=" + partition);
    }

    private void authorizeStream(FrameType type, Access access, ByteReader body) {
        int streamId = access.isPerStream() ? readStreamId(type, body) : NO_STREAM;
        boolean isKnown = streamId < roleMasksByStreamId.length;
        if (!isKnown || !access.isGrantedBy(roleMasksByStreamId[streamId])) {
            security.requireAccess(
                    caller,
                    access,
                    isKnown ? streamNames.get(streamId) : Principal.ALL_STREAMS,
                    describeOperation(type));
        }
    }

    private static int readStreamId(FrameType type, ByteReader body) {
        if (type.getKind() == FrameType.Kind.READ) {
            ReadBounds.skip(body);
        }
        if (type == FrameType.READ_OUTCOME) {
            PackedText.skip(body);
            return body.hasRemaining() ? body.readVarInt() : NO_STREAM;
        }
        return body.readVarInt();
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
