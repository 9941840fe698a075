package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Admits the connections of one process per node id. A peer's HELLO has a random id of its process, and with the id
 * of the receiver's process if it knows that. Only the process at the node's address receives this node's HELLO, so
 * knowing the id proves that the sender is that process. Thread-safe.
 */
public final class PeerProcesses {
    private static final long UNKNOWN_PROCESS_ID = 0;

    /** A process that has just connected has sent no message yet. */
    private static final long GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long ownProcessId = new SecureRandom().nextLong() | 1;
    private final IntPredicate isReachable;
    private final Map<Integer, AdmittedProcess> processesByNodeId = new HashMap<>();

    private static final class AdmittedProcess {
        final long id;
        final long displacedId;
        final long admissionNanos = MonotonicClock.nanoTime();
        final Set<Channel> channels = ConcurrentHashMap.newKeySet();
        boolean isAtNodeAddress;

        AdmittedProcess(long id, long displacedId) {
            this.id = id;
            this.displacedId = displacedId;
        }
    }

    PeerProcesses(IntPredicate isReachable) {
        this.isReachable = isReachable;
    }

    /** Writes the process ids of the HELLO for {@code targetNodeId}. */
    public synchronized void writeProcessIds(ByteWriter hello, int targetNodeId) {
        AdmittedProcess target = processesByNodeId.get(targetNodeId);
        hello.writeLong(ownProcessId).writeLong(target == null ? UNKNOWN_PROCESS_ID : target.id);
    }

    static void skipProcessIds(ByteReader hello) {
        hello.readLong();
        hello.readLong();
    }

    /** Reads the process ids of a HELLO, and throws {@link VelocityException} if another live process is {@code nodeId}. */
    synchronized void admitConnection(int nodeId, ByteReader hello, Channel channel) {
        long processId = hello.readLong();
        boolean isAtNodeAddress = hello.readLong() == ownProcessId;
        AdmittedProcess process = processesByNodeId.get(nodeId);
        if (process == null || process.id != processId) {
            long displacedId = UNKNOWN_PROCESS_ID;
            if (process != null && !process.channels.isEmpty()) {
                requireDisplaceable(nodeId, process, processId, isAtNodeAddress);
                displacedId = process.id;
                List.copyOf(process.channels).forEach(Channel::close);
            }
            process = new AdmittedProcess(processId, displacedId);
            processesByNodeId.put(nodeId, process);
        }
        process.isAtNodeAddress |= isAtNodeAddress;
        Set<Channel> channels = process.channels;
        channels.add(channel);
        channel.closeFuture().addListener(closed -> channels.remove(channel));
    }

    /** The connections of a process stay open if its host has crashed, so a silent process gives way. */
    private void requireDisplaceable(int nodeId, AdmittedProcess admitted, long processId, boolean isAtNodeAddress) {
        boolean isLive =
                isReachable.test(nodeId) || MonotonicClock.nanoTime() - admitted.admissionNanos < GRACE_PERIOD_NANOS;
        boolean isRefused =
                isAtNodeAddress ? isLive && admitted.isAtNodeAddress : isLive || processId == admitted.displacedId;
        if (isRefused) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "another running process has node_id=%s; stop the one that is not at that node's address"
                            .formatted(nodeId));
        }
    }
}
