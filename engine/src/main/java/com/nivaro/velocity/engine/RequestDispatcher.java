package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.request.RequestMeter;
import com.nivaro.velocity.engine.request.RequestMeters;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PauseDetector;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;

/** Reads the envelope of a client's request, and passes the request to the part of its replica that answers it. */
final class RequestDispatcher {
    private final ShardContext context;
    private final ReplicaSet replicas;
    private final InputClock inputClock;
    private final RequestMeters meters;
    private final StatusReporter statusReporter;

    RequestDispatcher(
            ShardContext context,
            ReplicaSet replicas,
            InputClock inputClock,
            RequestMeters meters,
            StatusReporter statusReporter) {
        this.context = context;
        this.replicas = replicas;
        this.inputClock = inputClock;
        this.meters = meters;
        this.statusReporter = statusReporter;
    }

    void receiveRequest(ClientSession session, ByteReader frame) {
        FrameType type = FrameType.read(frame);
        long requestId = frame.readVarLong();
        int partition = frame.readVarInt();
        long arrivalNanos = inputClock.readNanos();
        long delayNanos = type.isForwardable()
                ? Math.max(inputClock.getMaxDelayNanos(), session.getMaxDelayNanos(arrivalNanos))
                : 0;
        long deadlineNanos = Request.readDeadlineNanos(frame, arrivalNanos - delayNanos);
        RequestMeter.Sample sample = meters.countRequest(type, arrivalNanos);
        Request request = new Request(session, requestId, arrivalNanos - delayNanos, deadlineNanos, sample);
        if (deadlineNanos < arrivalNanos) {
            request.refuse(PauseDetector.createRefusal());
            return;
        }
        try {
            if (type == FrameType.ACCEPT_DATA_LOSS) {
                context.host().requireNoUnlistedPeer();
            }
            if (partition == ClusterLayout.METADATA_PARTITION) {
                context.host().receiveMetadataRequest(session, type, requestId, request.deadlineNanos(), frame);
                return;
            }

            switch (type) {
                case APPEND, BIND, DECIDE, CHECKED_DECIDE, FENCE_DECISIONS, ACCEPT_RESTORE, MARK_HISTORY ->
                    replicas.getReplica(partition).getWrites().receiveWrite(type, request, frame, arrivalNanos);
                case READ_AGGREGATES,
                        READ_EVENT,
                        READ_STATE,
                        READ_BINDING,
                        READ_OUTCOME,
                        READ_OUTCOME_FEED,
                        READ_SCHEMA_PROGRESS ->
                    replicas.getReplica(partition).getReads().receiveRead(type, request, frame, arrivalNanos);
                case PING -> request.answerEmpty();
                case STATUS -> request.answer(statusReporter.getStatus()::write);
                case CHECKPOINT ->
                    replicas.getReplica(partition).getReplicaState().requestCheckpoint(request);
                case BACKUP_STEP ->
                    replicas.getReplica(partition).getReplicaState().receiveBackupStep(request, frame, arrivalNanos);
                case ACCEPT_DATA_LOSS -> {
                    replicas.getReplica(partition).getRaft().acceptDataLoss();
                    request.answerEmpty();
                }
                case METADATA_COMMAND, READ_METADATA ->
                    throw new MalformedDataException(
                            "%s needs partition=%s".formatted(type, ClusterLayout.METADATA_PARTITION));
                case HELLO, WELCOME, OWNER_CHANGED, LAYOUT_CHANGED, SCHEMA_CHANGED, CLOCK, RESPONSE ->
                    throw new MalformedDataException("frame type %s is not a request".formatted(type));
            }
        } catch (VelocityException exception) {
            Replica replica = replicas.findReplica(partition);
            request.refuse(
                    replica == null ? exception : context.schemas().translateRefusal(replica.getState(), exception));
        } catch (MalformedDataException exception) {
            request.refuseMalformed(exception);
        }
    }
}
