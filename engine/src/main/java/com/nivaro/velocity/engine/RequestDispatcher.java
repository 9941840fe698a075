package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.feature.ShardFeatures;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.request.RequestMeter;
import com.nivaro.velocity.engine.request.RequestMeters;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PauseDetector;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.upgrade.Feature;

/** Starts the timeout of a client's request, and passes the request to the handler of its kind. */
final class RequestDispatcher {
    private final ShardContext context;
    private final ReplicaSet replicas;
    private final InputClock inputClock;
    private final RequestMeters meters;
    private final ControlRequests controlRequests;
    private final ShardFeatures features;

    RequestDispatcher(
            ShardContext context,
            ReplicaSet replicas,
            InputClock inputClock,
            RequestMeters meters,
            StatusReporter statusReporter,
            ShardFeatures features) {
        this.context = context;
        this.replicas = replicas;
        this.inputClock = inputClock;
        this.meters = meters;
        this.features = features;
        controlRequests = new ControlRequests(replicas, statusReporter);
    }

    void receiveRequest(ClientSession session, RequestHeader header, ByteReader body) {
        FrameType type = header.getType();
        long requestId = header.getRequestId();
        int partition = header.getPartition();
        long arrivalNanos = inputClock.readNanos();
        long socketDelayNanos = session.getMaxDelayNanos(arrivalNanos);
        long delayNanos = type.isForwardable() ? Math.max(inputClock.getMaxDelayNanos(), socketDelayNanos) : 0;
        long deadlineNanos = arrivalNanos - delayNanos + header.getTimeoutNanos();
        RequestMeter.Sample sample = meters.countRequest(type, arrivalNanos);
        Request request = new Request(session, requestId, arrivalNanos - delayNanos, deadlineNanos, sample);
        if (deadlineNanos < arrivalNanos) {
            request.refuse(PauseDetector.createRefusal());
            return;
        }
        if (socketDelayNanos > 0
                && (type.isForwardable() || type.getKind() == FrameType.Kind.READ)
                && context.host().shouldShedRequest(socketDelayNanos, header.getTimeoutNanos(), arrivalNanos)) {
            request.refuse(ErrorCode.OVERLOADED, "the shard is short of CPU, and the request has waited too long");
            return;
        }
        try {
            Feature feature = type.getFeature();
            if (feature != null && !context.host().getFeatureGate().isActive(feature)) {
                throw new VelocityException(
                        ErrorCode.NO_QUORUM,
                        "%s needs feature level=%s; finalize the upgrade".formatted(type, feature.getLevel()));
            }
            if (type == FrameType.ACCEPT_DATA_LOSS) {
                context.host().requireNoUnlistedPeer();
            }
            if (partition == ClusterLayout.METADATA_PARTITION) {
                context.host().receiveMetadataRequest(session, type, requestId, request.deadlineNanos(), body);
                return;
            }

            switch (type.getKind()) {
                case FORWARDED_WRITE, OWNER_WRITE -> {
                    Replica replica = replicas.getReplica(partition);
                    request = features.beginCall(type, partition, replica.getState(), request, body, arrivalNanos);
                    replica.getWrites().receiveWrite(type, request, body, arrivalNanos);
                }
                case READ -> replicas.getReplica(partition).getReads().receiveRead(type, request, body, arrivalNanos);
                case CONTROL -> controlRequests.receiveRequest(type, partition, request, body, arrivalNanos);
                case METADATA ->
                    throw new MalformedDataException(
                            "%s needs partition=%s".formatted(type, ClusterLayout.METADATA_PARTITION));
                case NOT_A_REQUEST ->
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
