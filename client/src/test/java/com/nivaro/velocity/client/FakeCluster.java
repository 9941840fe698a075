package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three scripted nodes on loopback, with ids 1 to 3 in zones a to c. Node 1 initially owns every partition. */
final class FakeCluster implements AutoCloseable {
    static final UUID CLUSTER_ID = new UUID(7, 7);
    static final int PARTITION_COUNT = 6;
    static final String STREAM = "transactions";
    static final SchemaDescriptor SCHEMA = new SchemaDescriptor(
            1,
            List.of(new SchemaDescriptor.Stream(
                    STREAM,
                    List.of(
                            new Field("card", FieldType.STRING, true, false),
                            new Field("merchant", FieldType.STRING, false, false),
                            new Field("amount", FieldType.INT, true, false),
                            new Field("note", FieldType.STRING, false, false),
                            new Field("refunded", FieldType.INT, false, true)),
                    List.of(
                            new SchemaDescriptor.Key("card", 0, List.of("count", "spend")),
                            new SchemaDescriptor.Key("merchant", 1, List.of("count", "spend"))),
                    List.of(),
                    List.of(
                            new SchemaDescriptor.Decision(
                                    "refund", List.of(new Field("amount", FieldType.INT, true, false))),
                            new SchemaDescriptor.Decision("decline", List.of())))));

    volatile ClusterLayout layout;
    volatile int featureLevel;
    final Map<Integer, PartitionOwner> owners = new ConcurrentHashMap<>();

    /** Receives every request but PING, on the connection's thread. By default they wait for {@link #takeRequest}. */
    volatile Consumer<FakeRequest> handler;

    private final BlockingQueue<FakeRequest> requests = new LinkedBlockingQueue<>();
    private final List<FakeNode> nodes = List.of(new FakeNode(this, 1), new FakeNode(this, 2), new FakeNode(this, 3));

    FakeCluster() {
        handler = requests::add;
        layout = new ClusterLayout(
                CLUSTER_ID,
                PARTITION_COUNT,
                nodes.stream().map(FakeNode::getAddress).toList());
        IntStream.range(0, PARTITION_COUNT)
                .forEach(partition -> owners.put(partition, new PartitionOwner(partition, 1, 1)));
        getNode(2).redirectsWrites = true;
        nodes.forEach(FakeNode::start);
    }

    static Event createEvent() {
        return Event.withId("e1").with("card", "4000").with("merchant", "m1").with("amount", 12);
    }

    static VelocityException getFailure(CompletableFuture<?> future) {
        return catchThrowableOfType(VelocityException.class, () -> Futures.getResult(future));
    }

    FakeNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    /** Returns a builder for a client in zone b, whose timeout never ends a test. */
    VelocityClientBuilder createBuilder() {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + getNode(2).getAddress().port())
                .zone("b")
                .observer(null)
                .timeout(Duration.ofSeconds(60));
    }

    /** Returns a client once all of its connections are ready. */
    VelocityClient connectClient(VelocityClientBuilder builder) {
        handler = request -> request.answer(new ShardStatus(List.of(), Map.of())::write);
        VelocityClient client = builder.connect();
        assertThat(client.getStatus().nodes()).allMatch(ClusterStatus.Node::reachable);
        handler = requests::add;
        return client;
    }

    FakeRequest takeRequest(FrameType expectedType, int expectedNodeId) throws InterruptedException {
        FakeRequest request = requests.take();
        assertThat(request.type()).isEqualTo(expectedType);
        assertThat(request.nodeId()).isEqualTo(expectedNodeId);
        return request;
    }

    int getWaitingRequestCount() {
        return requests.size();
    }

    @Override
    public void close() {
        nodes.forEach(FakeNode::close);
    }
}
