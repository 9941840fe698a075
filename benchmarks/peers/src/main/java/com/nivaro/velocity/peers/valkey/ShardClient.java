package com.nivaro.velocity.peers.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.nivaro.velocity.testkit.peer.PeerClient;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One zone's connections to one primary. A batch is a single write of FCALL commands and one WAITAOF, whose reply
 * completes them all. WAITAOF blocks its connection, so each batch takes an idle one.
 */
final class ShardClient implements PeerClient {
    private static final int MAX_BATCH_COUNT = 500;
    private static final String FCALL_PREFIX = "*8\r\n$5\r\nFCALL\r\n$9\r\nauthorize\r\n$1\r\n2\r\n";
    private static final String WAITAOF_COMMAND = "*4\r\n$7\r\nWAITAOF\r\n$1\r\n1\r\n$1\r\n1\r\n$1\r\n0\r\n";

    private record Request(Charge charge, CompletableFuture<Totals> answer) {}

    // Bounded by the workload's max_in_flight.
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final Queue<Channel> idleChannels = new ConcurrentLinkedQueue<>();

    ShardClient(EventLoop eventLoop, InetSocketAddress primary, int connectionCount) {
        Bootstrap bootstrap = new Bootstrap().group(eventLoop).channel(NettyTransport.getChannelClass());
        for (int index = 0; index < connectionCount; index++) {
            idleChannels.add(bootstrap
                    .handler(new BatchHandler())
                    .connect(primary)
                    .syncUninterruptibly()
                    .channel());
        }
    }

    @Override
    public CompletionStage<Totals> authorizeCharge(Charge charge) {
        Request request = new Request(charge, new CompletableFuture<>());
        requests.add(request);
        return request.answer();
    }

    /** Sends the waiting requests if a connection is idle. Runs on the event loop. */
    void sendBatch() {
        Channel channel = requests.isEmpty() ? null : idleChannels.poll();
        if (channel == null) {
            return;
        }
        List<Request> batch = channel.pipeline().get(BatchHandler.class).batch;
        ByteBuf commands = channel.alloc().ioBuffer();
        while (batch.size() < MAX_BATCH_COUNT && !requests.isEmpty()) {
            batch.add(requests.remove());
            writeCommand(batch.getLast().charge(), commands);
        }
        commands.writeCharSequence(WAITAOF_COMMAND, US_ASCII);
        channel.writeAndFlush(commands);
    }

    /** The card's key has 8 bytes and the id's key has 16, so they cannot collide. */
    private static void writeCommand(Charge charge, ByteBuf output) {
        output.writeCharSequence(FCALL_PREFIX + "$8\r\n", US_ASCII);
        output.writeLong(charge.card()).writeCharSequence("\r\n$16\r\n", US_ASCII);
        output.writeLong(charge.id().getMostSignificantBits());
        output.writeLong(charge.id().getLeastSignificantBits()).writeCharSequence("\r\n", US_ASCII);
        writeNumber(charge.timeMillis() / 1000, output);
        writeNumber(charge.amount(), output);
        writeNumber(charge.merchant(), output);
    }

    private static void writeNumber(long number, ByteBuf output) {
        String digits = Long.toString(number);
        output.writeCharSequence("$" + digits.length() + "\r\n" + digits + "\r\n", US_ASCII);
    }

    /** Every expected reply is an array of two integers: count and spend, or the local and the replicas' fsyncs. */
    private final class BatchHandler extends ByteToMessageDecoder {
        private final List<Request> batch = new ArrayList<>();
        private final long[] integers = new long[2 * (MAX_BATCH_COUNT + 1)];
        private int integerCount;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput)
                throws IOException {
            for (int length = input.bytesBefore((byte) '\n'); length >= 0; length = input.bytesBefore((byte) '\n')) {
                String line = input.readString(length + 1, US_ASCII);
                if (line.charAt(0) == ':') {
                    integers[integerCount++] = Long.parseLong(line, 1, length - 1, 10);
                } else if (!line.equals("*2\r\n")) {
                    throw new IOException("unexpected reply: " + line.strip());
                }
            }
            if (integerCount == 2 * (batch.size() + 1)) {
                completeBatch();
                idleChannels.add(context.channel());
            }
        }

        private void completeBatch() throws IOException {
            long localCount = integers[integerCount - 2];
            long replicaCount = integers[integerCount - 1];
            if (localCount != 1 || replicaCount != 1) {
                throw new IOException("WAITAOF returned local=%s replicas=%s".formatted(localCount, replicaCount));
            }
            for (int index = 0; index < batch.size(); index++) {
                batch.get(index).answer().complete(new Totals(integers[2 * index], integers[2 * index + 1]));
            }
            batch.clear();
            integerCount = 0;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            batch.forEach(request -> request.answer().completeExceptionally(failure));
            context.close();
        }
    }
}
