package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.HashKey;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Three nodes on one thread that answer the generator's requests with made-up values, for {@link GeneratorBenchmark}.
 * The arguments are the first of three ports, and the microseconds between two polls of the sockets. About 5,000 keep as
 * many requests in flight as a cluster does.
 */
final class StubCluster {
    private static final int SHARD_COUNT = 4;
    private static final int PARTITION_COUNT = 12;

    private static final List<String> AGGREGATES = List.of(PaymentsSchema.COUNT, PaymentsSchema.SPEND);
    private static final Field AMOUNT = new Field(PaymentsSchema.AMOUNT, FieldType.INT, true, false);
    private static final SchemaDescriptor SCHEMA = new SchemaDescriptor(
            1,
            List.of(new SchemaDescriptor.Stream(
                    PaymentsSchema.STREAM,
                    List.of(
                            new Field(PaymentsSchema.CARD, FieldType.STRING, true, false, true),
                            new Field(PaymentsSchema.MERCHANT, FieldType.STRING, true, false),
                            AMOUNT),
                    List.of(
                            new SchemaDescriptor.Key(PaymentsSchema.CARD, 0, AGGREGATES),
                            new SchemaDescriptor.Key(PaymentsSchema.MERCHANT, 1, AGGREGATES)),
                    List.of(),
                    List.of(new SchemaDescriptor.Decision(PaymentsSchema.REFUND, List.of(AMOUNT))),
                    /* mayHaveQuotedKeys= */ false)));
    private static final StreamHashing HASHING = new StreamHashing(
            PaymentsSchema.STREAM, HashAlgorithm.AES_CMAC, 1, new HashKey(PaymentsSchema.STREAM, 1, 2), List.of());

    private record Session(int nodeId, FrameBuffer frames) {}

    private final ClusterLayout layout;
    private final Selector selector = Selector.open();
    private final ByteBuffer input = ByteBuffer.allocateDirect(1 << 20);
    private final RequestHeader header = new RequestHeader();
    private final ByteWriter output = new ByteWriter();
    private long offset = 1 << 28;

    private StubCluster(int basePort) throws IOException {
        List<NodeAddress> nodes = IntStream.range(0, ClusterLayout.ZONE_COUNT)
                .mapToObj(index ->
                        new NodeAddress(index + 1, "abc".substring(index, index + 1), "127.0.0.1", basePort + index))
                .toList();
        layout = new ClusterLayout(UUID.randomUUID(), PARTITION_COUNT, nodes);
        for (NodeAddress node : nodes) {
            ServerSocketChannel.open()
                    .bind(new InetSocketAddress(node.host(), node.port()))
                    .configureBlocking(false)
                    .register(selector, SelectionKey.OP_ACCEPT, node.id());
        }
    }

    public static void main(String[] arguments) throws IOException {
        new StubCluster(Integer.parseInt(arguments[0])).serveClients(1000 * Long.parseLong(arguments[1]));
    }

    private void serveClients(long tickNanos) throws IOException {
        while (true) {
            selector.select();
            long tickEndNanos = System.nanoTime() + tickNanos;
            for (SelectionKey key : selector.selectedKeys()) {
                if (key.channel() instanceof ServerSocketChannel listener) {
                    listener.accept()
                            .setOption(StandardSocketOptions.TCP_NODELAY, true)
                            .configureBlocking(false)
                            .register(
                                    selector,
                                    SelectionKey.OP_READ,
                                    new Session((int) key.attachment(), new FrameBuffer()));
                } else if (!serveSocket((SocketChannel) key.channel(), (Session) key.attachment())) {
                    key.channel().close();
                }
            }
            selector.selectedKeys().clear();
            LockSupport.parkNanos(tickEndNanos - System.nanoTime());
        }
    }

    /** Returns false once the client has closed the socket. */
    private boolean serveSocket(SocketChannel socket, Session session) {
        try {
            int length = socket.read(input.clear());
            if (length < 0) {
                return false;
            }
            session.frames().addInput(input.flip(), length, ByteBuffer::get);
            output.clear();
            long nowMillis = System.currentTimeMillis();
            for (ByteReader frame; (frame = session.frames().pollFrame(input.capacity())) != null; ) {
                answerFrame(frame, session.nodeId(), nowMillis);
            }
            for (ByteBuffer bytes = ByteBuffer.wrap(output.getArray(), 0, output.getSize()); bytes.hasRemaining(); ) {
                socket.write(bytes);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void answerFrame(ByteReader frame, int nodeId, long nowMillis) {
        if (FrameType.HELLO.isTypeOf(frame)) {
            List<PartitionOwner> owners = IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(partition -> new PartitionOwner(partition, 1 + partition % ClusterLayout.ZONE_COUNT, 1))
                    .toList();
            int prefixOffset = FrameType.WELCOME.beginFrame(output);
            new Welcome(nodeId, SHARD_COUNT, layout, SCHEMA, owners, List.of(HASHING), 0).write(output);
            output.endLengthPrefix(prefixOffset);
            return;
        }
        FrameType type = header.read(frame).getType();
        long requestId = header.getRequestId();
        int prefixOffset = Responses.beginAnswer(output, requestId);
        switch (type) {
            case PING -> {}
            case APPEND -> writeAggregates(AppendAnswer.writeNewEvent(output, 1, ++offset, nowMillis));
            case READ_AGGREGATES -> answerRead(frame, nowMillis);
            case BIND -> BindingAnswer.write(output, 1, ++offset, true);
            case DECIDE -> answerDecision(frame, nowMillis);
            default -> {
                output.truncate(prefixOffset);
                Responses.writeError(output, requestId, ErrorCode.INVALID_INPUT, "the stub does not serve " + type);
                return;
            }
        }
        output.endLengthPrefix(prefixOffset);
    }

    private void answerRead(ByteReader frame, long nowMillis) {
        ReadBounds.skip(frame);
        frame.readVarLong();
        frame.readVarLong();
        int flags = frame.readByte();
        writeAggregates(
                writePosition().writeVarLong(nowMillis).writeBoolean(false).writeVarLong(0));
        int sourceCount = (flags & RequestFlags.LIST_SOURCES) == 0 ? 0 : PARTITION_COUNT;
        output.writeVarLong(sourceCount);
        for (int source = 0; source < sourceCount; source++) {
            output.writeVarLong(source).writeVarLong(offset);
        }
        if ((flags & RequestFlags.ALLOW_PARTIAL) != 0) {
            output.writeVarLong(0);
        }
    }

    private void answerDecision(ByteReader frame, long nowMillis) {
        int prefixOffset =
                EncodedOutcome.beginOutcome(DecisionAnswer.beginAnswer(output, false), 1, ++offset, nowMillis);
        output.writeBytes(frame.getArray(), frame.getOffset(), frame.getRemaining());
        byte[] decisionId =
                new ByteWriter(16).writeLong(offset).writeLong(offset).toByteArray();
        EncodedOutcome.writeVerdict(output, prefixOffset, decisionId, 0, 0, decisionId);
        EncodedOutcome.writeFields(output, decisionId, 0, 0);
        EncodedOutcome.writeFields(output, decisionId, 0, 0);
    }

    private ByteWriter writePosition() {
        return output.writeVarLong(1).writeVarLong(++offset);
    }

    private void writeAggregates(ByteWriter writer) {
        AggregateValues.writeInteger(writer.writeVarLong(2), 1 + offset % 16, 0);
        AggregateValues.writeInteger(writer, offset % 100_000, 0);
    }
}
