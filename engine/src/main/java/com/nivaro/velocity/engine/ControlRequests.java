package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;

/** Handles the requests of kind {@link FrameType.Kind#CONTROL} for a shard and its replicas. */
record ControlRequests(ReplicaSet replicas, StatusReporter statusReporter) {
    void receiveRequest(FrameType type, int partition, Request request, ByteReader body, long arrivalNanos) {
        switch (type) {
            case PING -> request.answerEmpty();
            case STATUS -> request.answer(statusReporter.getStatus()::write);
            case CHECKPOINT -> getReplicaState(partition).requestCheckpoint(request);
            case BACKUP_STEP -> getReplicaState(partition).receiveBackupStep(request, body, arrivalNanos);
            case READ_LOG -> replicas.getReplica(partition).getLogExporter().receiveRequest(request, body);
            case ACCEPT_DATA_LOSS -> {
                replicas.getReplica(partition).getRaft().acceptDataLoss(LossCommand.readGivenUpNodeIds(body));
                request.answerEmpty();
            }
            case CONFIRM_DISKS -> {
                replicas.getReplica(partition).getRaft().confirmDisk();
                request.answerEmpty();
            }
            default -> throw new MalformedDataException("frame type %s has no control handler".formatted(type));
        }
    }

    private ReplicaState getReplicaState(int partition) {
        Replica replica = replicas.getReplica(partition);
        replica.requestMaintenance();
        return replica.getReplicaState();
    }
}
