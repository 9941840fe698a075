package com.nivaro.velocity.client;

import static com.nivaro.velocity.fuzz.Inputs.encodeBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.Submitter;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.client.internal.connection.Handshake;
import com.nivaro.velocity.client.internal.routing.ClientOptions;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.HashKey;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Decodes what a node sends to a client. The first byte selects the decoder. */
public final class ResponseTarget implements FuzzTarget {
    private static final String STREAM = "transactions";

    private final List<Function<ByteReader, Object>> decoders;

    public ResponseTarget() {
        ClusterMetadata cluster = new ClusterMetadata(Inputs.LAYOUT, Inputs.SCHEMA.getDescriptor(), true);
        StreamCodec stream = cluster.getStream(STREAM);
        // A submitter without servers sends nothing, and returns each request with its decoder.
        Submitter submitter = new Submitter(new ClientOptions(
                List.of(),
                null,
                Duration.ofSeconds(1),
                Thread::new,
                true,
                10,
                new Handshake(null, null, receiver -> {}, false),
                ClockLabels::labelAnswer,
                null));
        submitter.close(Duration.ZERO);
        Call call = new Call(submitter, cluster, 0);
        Event event = Event.withId("e").with("card", "c").with("merchant", "m").with("amount", 1);
        decoders = List.of(
                getDecoder(EventCalls.append(call, STREAM, event, AppendOptions.DEFAULTS, _ -> true)),
                getDecoder(EventCalls.readAggregates(call, stream, "merchant", "m", ReadOptions.DEFAULTS)),
                getDecoder(EventCalls.readEvent(call, STREAM, null, "c", "e", ReadOptions.DEFAULTS)),
                answer -> DecisionCalls.decodeOutcome(cluster, stream, false, EncodedOutcome.read(answer, 0)),
                answer -> ErrorCode.fromWireCode(answer.readByte()) + answer.readString(),
                answer -> {
                    StatusMerger merger = new StatusMerger(cluster, cluster.getLayout());
                    merger.addNode(Inputs.LAYOUT.getNode(1), List.of(ShardStatus.read(answer)));
                    return merger.createStatus();
                },
                answer -> {
                    Welcome welcome = Welcome.read(answer);
                    return new ClusterMetadata(welcome.layout(), welcome.schema(), true);
                });
    }

    @Override
    public List<byte[]> createSeeds() {
        byte[] refund = Inputs.writeRefund(new ByteWriter()).toByteArray();
        ByteWriter outcome = encodeBytes(3, 1, 2, 3).writeInt(refund.length).writeBytes(refund);
        outcome.writeBoolean(true).writeString("").writeLong(1).writeLong(2);
        ByteWriter status = encodeBytes(5);
        new ShardStatus(List.of(new ShardStatus.Replica(0, "owner", 1, 1, 2, 3, "problem")), Map.of("count", 1L))
                .write(status);
        ByteWriter welcome = encodeBytes(6);
        new Welcome(
                        1,
                        1,
                        Inputs.LAYOUT,
                        Inputs.SCHEMA.getDescriptor(),
                        List.of(new PartitionOwner(0, 1, 1)),
                        List.of(new StreamHashing(
                                "s", HashAlgorithm.SIPHASH, 3, new HashKey("s", 1, 2), List.of(List.of(1)))),
                        3)
                .write(welcome);
        return List.of(
                encodeBytes(0, 1, 2, 3, 1, 1, 1, 2, 1, 4, 1, 6).toByteArray(),
                encodeBytes(1, 1, 2, 3, 1, 4, 2, 1, 4, 1, 6, 1, 0, 9).toByteArray(),
                Inputs.writeTexts(encodeBytes(2, 1, 2, 3, 0, 0, 1, 5, 1, 2, 3), "merchant")
                        .toByteArray(),
                outcome.writeInt(2).writeByte(8).writeByte(2).toByteArray(),
                encodeBytes(4, 1).writeString("message").toByteArray(),
                status.toByteArray(),
                welcome.toByteArray());
    }

    @Override
    public void runInput(byte[] input) {
        ByteReader reader = new ByteReader(input);
        try {
            assertThat(decoders.get(reader.readByte() % decoders.size()).apply(reader))
                    .isNotNull();
        } catch (MalformedDataException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
    }

    private static Function<ByteReader, Object> getDecoder(CompletableFuture<?> request) {
        return answer -> ((Request<?>) request).decoder.decodeAnswer(answer, 0, 1);
    }
}
