package com.nivaro.velocity.peers.aeron;

import static com.nivaro.velocity.peers.aeron.BatchFormat.AMOUNT_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.BASE_TIME_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.CARD_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.COUNT_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.ID_HIGH_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.ID_LOW_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.MERCHANT_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.SEQUENCE_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.SPEND_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.TIME_DELTA_OFFSET;

import com.nivaro.velocity.peers.Peer;
import com.nivaro.velocity.testkit.peer.PeerClient;
import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.logbuffer.Header;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.AgentInvoker;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.agrona.concurrent.NoOpLock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A client with one session per shard. One thread batches the charges, runs the media driver and completes the
 * responses. It does not resend after a change of leader, which ends the benchmark.
 */
final class AeronClient implements PeerClient {
    /** Small, because the garbage collector scans every slot that was written since its previous cycle. */
    private static final int QUEUE_CAPACITY = 1 << 15;

    private static final int MAX_DRAIN_COUNT = 2048;
    private static final long KEEP_ALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ManyToOneConcurrentArrayQueue<Request> queue = new ManyToOneConcurrentArrayQueue<>(QUEUE_CAPACITY);
    private final AeronSettings settings;
    private final AgentInvoker driverInvoker;
    private final Aeron aeron;
    private final ShardSession[] sessions;
    private volatile boolean isStopped;

    private static final class Request extends CompletableFuture<Totals> {
        final Charge charge;

        Request(Charge charge) {
            this.charge = charge;
        }
    }

    /** Must be called in the network namespace of {@code host}, in which {@code clientIndex} must be unique. */
    AeronClient(AeronSettings settings, String host, int clientIndex) {
        this.settings = settings;
        String name = "client-%s-%s".formatted(host, clientIndex);
        MediaDriver driver = MediaDriver.launch(settings.createDriverContext(name, ThreadingMode.INVOKER));
        driverInvoker = driver.sharedAgentInvoker();
        aeron = Aeron.connect(new Aeron.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .useConductorAgentInvoker(true)
                .driverAgentInvoker(driverInvoker)
                .clientLock(NoOpLock.INSTANCE)
                .preTouchMappedMemory(true)
                .errorHandler(AeronSettings::handleError));
        sessions = IntStream.range(0, settings.getInt("shard_count"))
                .mapToObj(shard -> new ShardSession(shard, host))
                .toArray(ShardSession[]::new);
        Thread.ofPlatform()
                .name("aeron-client")
                .daemon()
                .uncaughtExceptionHandler((_, error) -> AeronSettings.handleError(error))
                .start(this::runDutyCycles);
        // Otherwise the driver would log send errors while the lab is deleted.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> isStopped = true));
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // The thread that drains a full queue may need this CPU.
    public CompletionStage<Totals> authorizeCharge(Charge charge) {
        Request request = new Request(charge);
        while (!queue.offer(request)) {
            Thread.yield();
        }
        return request;
    }

    int getLeaderId(int shard) {
        return sessions[shard].cluster.leaderMemberId();
    }

    private void runDutyCycles() {
        IdleStrategy idleStrategy = settings.createIdleStrategy("client_idle_strategy");
        while (!isStopped) {
            int drainedCount = queue.drain(this::routeRequest, MAX_DRAIN_COUNT);
            int workCount = drainedCount == MAX_DRAIN_COUNT ? 1 : 0;
            long nowNanos = System.nanoTime();
            for (ShardSession session : sessions) {
                workCount += session.sendBatches(nowNanos);
            }
            workCount += driverInvoker.invoke() + aeron.conductorAgentInvoker().invoke();
            for (ShardSession session : sessions) {
                workCount += session.cluster.pollEgress();
            }
            idleStrategy.idle(workCount);
        }
    }

    private void routeRequest(Request request) {
        sessions[Peer.findShard(request.charge.card(), sessions.length)].unsentRequests.add(request);
    }

    private final class ShardSession implements EgressListener {
        private final ArrayDeque<Request> unsentRequests = new ArrayDeque<>();
        private final ArrayDeque<Request> sentRequests = new ArrayDeque<>();
        private final UnsafeBuffer batch = new UnsafeBuffer(ByteBuffer.allocateDirect(BatchFormat.MAX_MESSAGE_BYTES));
        private final long batchIntervalNanos = settings.getNanos("batch_interval");
        private final AeronCluster cluster;
        private final int maxChargeCount;

        /** Not 0 while back pressure delays an encoded batch. */
        private int batchBytes;

        private long sentBatchCount;
        private long answeredBatchCount;
        private long lastSendNanos;

        ShardSession(int shard, String host) {
            String channel = settings.formatDataChannel("session_term_length");
            cluster = AeronCluster.connect(new AeronCluster.Context()
                    .aeron(aeron)
                    .agentInvoker(driverInvoker)
                    .isIngressExclusive(true)
                    .ingressChannel(channel)
                    .ingressEndpoints(IntStream.range(0, settings.getHosts().size())
                            .mapToObj(member -> member + "="
                                    + settings.formatEndpoint(member, shard, AeronSettings.INGRESS_PORT_OFFSET))
                            .collect(Collectors.joining(",")))
                    .egressChannel(channel + "|endpoint=" + host + ":0")
                    .egressStreamId(AeronCluster.Configuration.egressStreamId() + shard)
                    .messageTimeoutNs(TimeUnit.MINUTES.toNanos(1))
                    .egressListener(this));
            // A batch fits one datagram, so no receiver reassembles fragments.
            int maxBatchBytes = cluster.ingressPublication().maxPayloadLength() - AeronCluster.SESSION_HEADER_LENGTH;
            maxChargeCount = Math.min(settings.getInt("max_batch_size"), BatchFormat.getChargeCount(maxBatchBytes));
        }

        int sendBatches(long nowNanos) {
            int batchCount = 0;
            while (batchBytes > 0 || isBatchDue(nowNanos)) {
                if (batchBytes == 0) {
                    encodeBatch();
                }
                if (cluster.offer(batch, 0, batchBytes) < 0) {
                    if (!cluster.ingressPublication().isConnected()) {
                        throw new IllegalStateException("disconnected from leaderId=" + cluster.leaderMemberId());
                    }
                    break;
                }
                batchBytes = 0;
                lastSendNanos = nowNanos;
                batchCount++;
            }
            if (nowNanos - lastSendNanos > KEEP_ALIVE_INTERVAL_NANOS && cluster.sendKeepAlive()) {
                lastSendNanos = nowNanos;
            }
            return batchCount;
        }

        @Override
        public void onMessage(
                long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
            long sequence = buffer.getLong(offset + SEQUENCE_OFFSET);
            if (sequence != answeredBatchCount) {
                throw new IllegalStateException("sequence=%s, expected %s".formatted(sequence, answeredBatchCount));
            }
            answeredBatchCount++;
            for (int index = 0; BatchFormat.getResultOffset(index) < length; index++) {
                int resultOffset = offset + BatchFormat.getResultOffset(index);
                int count = buffer.getInt(resultOffset + COUNT_OFFSET);
                Request request = sentRequests.remove();
                if (count == BatchFormat.REJECTED_COUNT) {
                    request.completeExceptionally(new IllegalArgumentException("rejected: " + request.charge));
                } else {
                    request.complete(new Totals(count, buffer.getLong(resultOffset + SPEND_OFFSET)));
                }
            }
        }

        @Override
        public void onNewLeader(long sessionId, long leadershipTermId, int leaderId, String ingressEndpoints) {
            throw new IllegalStateException("the leader changed to leaderId=" + leaderId);
        }

        private boolean isBatchDue(long nowNanos) {
            return unsentRequests.size() >= maxChargeCount
                    || (!unsentRequests.isEmpty() && nowNanos - lastSendNanos >= batchIntervalNanos);
        }

        private void encodeBatch() {
            int chargeCount = Math.min(maxChargeCount, unsentRequests.size());
            long baseMillis = unsentRequests.element().charge.timeMillis();
            batch.putLong(SEQUENCE_OFFSET, sentBatchCount++);
            batch.putLong(BASE_TIME_OFFSET, baseMillis);
            for (int index = 0; index < chargeCount; index++) {
                Request request = unsentRequests.remove();
                Charge charge = request.charge;
                int offset = BatchFormat.getChargeOffset(index);
                batch.putLong(offset + ID_HIGH_OFFSET, charge.id().getMostSignificantBits());
                batch.putLong(offset + ID_LOW_OFFSET, charge.id().getLeastSignificantBits());
                batch.putLong(offset + CARD_OFFSET, charge.card());
                batch.putLong(offset + MERCHANT_OFFSET, charge.merchant());
                batch.putInt(offset + AMOUNT_OFFSET, charge.amount());
                batch.putInt(offset + TIME_DELTA_OFFSET, Math.toIntExact(charge.timeMillis() - baseMillis));
                sentRequests.add(request);
            }
            batchBytes = BatchFormat.getChargeOffset(chargeCount);
        }
    }
}
