package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.ErasureAnswer;
import com.nivaro.velocity.protocol.frame.FeatureRequest;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.AccountRead;
import com.nivaro.velocity.simulator.history.Operation.AccountWrite;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bind;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ConfirmDisks;
import com.nivaro.velocity.simulator.history.Operation.ExcludingAppend;
import com.nivaro.velocity.simulator.history.Operation.ExpiringAppend;
import com.nivaro.velocity.simulator.history.Operation.FeatureAppend;
import com.nivaro.velocity.simulator.history.Operation.FenceDecisions;
import com.nivaro.velocity.simulator.history.Operation.PaymentRead;
import com.nivaro.velocity.simulator.history.Operation.PaymentWrite;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Operation.ReadFeed;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response.AccountValues;
import com.nivaro.velocity.simulator.history.Response.AggregateList;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Bound;
import com.nivaro.velocity.simulator.history.Response.Decided;
import com.nivaro.velocity.simulator.history.Response.Done;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import com.nivaro.velocity.simulator.history.Response.Features;
import com.nivaro.velocity.simulator.history.Response.FeedPage;
import com.nivaro.velocity.simulator.history.Response.KeyValues;
import com.nivaro.velocity.simulator.history.Response.Outcome;
import com.nivaro.velocity.simulator.history.Response.ReadHeader;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import com.nivaro.velocity.simulator.history.Response.Stored;
import com.nivaro.velocity.simulator.history.Response.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Encodes requests and decodes responses as {@code docs/internals/protocol.md} gives them, for the simulator's schema. */
public final class WireFormat {
    private static final int STREAM = 0;
    private static final int EXPIRING_STREAM = 2;
    private static final int DECISION = 0;
    private static final int DROPPED_DECISION = 1;

    private static final int FLAG_ALLOW_PARTIAL = 2;
    private static final int MERCHANT_FIELD = findField("merchant");
    private static final int AMOUNT_FIELD = findField("amount");
    private static final int REFUNDED_FIELD = findField("refunded");
    private static final int TOTAL_COUNT = 4;

    /** Identities start with this and end with a dot, so that they can be found in log entries without decoding. */
    private static final String IDENTITY_PREFIX = "~id~";

    private static final Pattern IDENTITY = Pattern.compile(IDENTITY_PREFIX + "(\\d+)\\.");

    private WireFormat() {}

    static String formatIdentity(int identity) {
        return IDENTITY_PREFIX + identity + ".";
    }

    static int parseIdentity(String text) {
        return Integer.parseInt(text, IDENTITY_PREFIX.length(), text.length() - 1, 10);
    }

    static void forEachIdentity(byte[] payload, IntConsumer action) {
        Matcher matcher = IDENTITY.matcher(new String(payload, StandardCharsets.ISO_8859_1));
        while (matcher.find()) {
            action.accept(Integer.parseInt(matcher.group(1)));
        }
    }

    /** Returns a whole frame. */
    public static byte[] encodeRequest(Operation operation, long requestId, int partition, long timeoutMillis) {
        FrameType type = switch (operation) {
            case Append _, ExcludingAppend _, FeatureAppend _, ExpiringAppend _ -> FrameType.APPEND;
            case AccountWrite(AccountRequest request) ->
                request instanceof AccountRequest.Charge ? FrameType.APPEND : FrameType.DECIDE;
            case PaymentWrite write -> PaymentWireFormat.getFrameType(write.request());
            case PaymentRead read -> PaymentWireFormat.getFrameType(read.query());
            case Bind _ -> FrameType.BIND;
            case Operation.Erase _ -> FrameType.ERASE;
            case Refund _ -> FrameType.DECIDE;
            case ReadAggregates _, AccountRead _ -> FrameType.READ_AGGREGATES;
            case ReadEvent _ -> FrameType.READ_EVENT;
            case ReadFeed _ -> FrameType.READ_OUTCOME_FEED;
            case FenceDecisions _ -> FrameType.FENCE_DECISIONS;
            case AcceptDataLoss _ -> FrameType.ACCEPT_DATA_LOSS;
            case ConfirmDisks _ -> FrameType.CONFIRM_DISKS;
        };
        ByteWriter writer = new ByteWriter();
        int prefixOffset = RequestHeader.beginRequest(writer, type, requestId, partition, timeoutMillis);
        switch (operation) {
            case Append append -> writeAppend(append, false, null, writer);
            case ExcludingAppend(Append append) -> writeAppend(append, true, null, writer);
            case FeatureAppend(Append append, int featuresTimeoutMillis) ->
                writeAppend(append, false, new FeatureRequest("all", featuresTimeoutMillis), writer);
            case ExpiringAppend append -> {
                AppendBody.beginBody(writer, EXPIRING_STREAM, append.time(), false, false);
                PackedText.write(writer, formatIdentity(append.id()));
                PackedText.write(writer, append.card());
                AppendBody.writeTime(writer, append.time());
            }
            case AccountWrite(AccountRequest request) -> AccountWireFormat.writeRequest(request, writer);
            case AccountRead read -> AccountWireFormat.writeRead(read, writeBounds(read.bounds(), writer));
            case PaymentWrite write -> PaymentWireFormat.writeRequest(write.request(), writer);
            case PaymentRead read -> PaymentWireFormat.writeQuery(read.query(), writeBounds(read.bounds(), writer));
            case Bind bind -> writeRefund(bind.refund(), writer);
            case Operation.Erase(String card) -> PackedText.write(writer.writeVarLong(STREAM), card);
            case Refund refund -> writeRefund(refund, writer);
            case ReadAggregates read -> {
                int merchantFlag = read.isMerchant() ? 1 : 0;
                writeBounds(read.bounds(), writer).writeVarLong(STREAM);
                int flags = merchantFlag | (read.bounds().allowsPartial() ? FLAG_ALLOW_PARTIAL : 0);
                PackedText.write(writer.writeVarLong(merchantFlag).writeByte(flags), read.key());
            }
            case ReadEvent read -> {
                PackedText.write(writeBounds(read.bounds(), writer).writeVarLong(STREAM), formatIdentity(read.id()));
                PackedText.write(writer, read.card());
            }
            case ReadFeed read ->
                writeBounds(Bounds.LINEARIZABLE, writer)
                        .writeVarLong(STREAM)
                        .writeVarLong(read.skipCount())
                        .writeVarLong(Limits.MAX_OUTCOME_FEED_COUNT)
                        .writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
            case AcceptDataLoss command -> LossCommand.writeGivenUpNodeIds(writer, command.givenUpNodeIds());
            case ConfirmDisks _, FenceDecisions _ -> {}
        }
        writer.endLengthPrefix(prefixOffset);
        return writer.toByteArray();
    }

    /** Decodes what follows the request id. */
    public static Response decodeResponse(Operation operation, int partition, ByteReader reader) {
        int status = reader.readByte();
        if (status != Responses.STATUS_OK) {
            return new Refusal(ErrorCode.fromWireCode(status), reader.readString(), reader.readVarInt());
        }
        Response response = switch (operation) {
            case Append _, ExcludingAppend _ -> readAppended(partition, null, reader);
            case FeatureAppend _ -> readAppended(partition, readFeatures(reader), reader);
            case ExpiringAppend _ -> {
                Appended answer = readAppended(partition, null, reader);
                yield new Stored(answer.position(), answer.isDuplicate());
            }
            case AccountWrite(AccountRequest request) -> AccountWireFormat.readOutcome(request, partition, reader);
            case AccountRead _ ->
                new AccountValues(readHeader(partition, reader), AccountWireFormat.readValues(reader));
            case PaymentWrite write -> PaymentWireFormat.readEffect(write.request(), partition, reader);
            case PaymentRead read ->
                new Response.PaymentValues(
                        readHeader(partition, reader), PaymentWireFormat.readResult(read.query(), partition, reader));
            case Operation.Erase _ ->
                new Stored(ErasureAnswer.read(reader, partition).position(), false);
            case Bind _ -> {
                BindingAnswer answer = BindingAnswer.read(reader, partition);
                yield new Bound(answer.position(), answer.isNew());
            }
            case Refund _ -> {
                DecisionAnswer answer = DecisionAnswer.read(reader, partition);
                yield new Decided(answer.isReplayed(), convertOutcome(answer.outcome()));
            }
            case ReadAggregates read ->
                new Aggregates(
                        readHeader(partition, reader),
                        readValues(reader),
                        readSources(reader),
                        read.bounds().allowsPartial() ? reader.readList(ByteReader::readVarInt) : List.of());
            case ReadEvent _ ->
                new EventLookup(
                        readHeader(partition, reader), reader.readBoolean() ? readEvent(partition, reader) : null);
            case ReadFeed _ -> {
                readHeader(partition, reader);
                List<Outcome> outcomes = reader.readList(in -> convertOutcome(EncodedOutcome.read(in, partition)));
                yield new FeedPage(
                        outcomes, FeedHistory.read(reader, Timeline.CURRENT_CLUSTER, new long[outcomes.size() + 1]));
            }
            case AcceptDataLoss _, ConfirmDisks _, FenceDecisions _ -> new Done();
        };
        reader.requireEnd();
        return response;
    }

    private static void writeAppend(
            Append append, boolean excludesCurrent, @Nullable FeatureRequest features, ByteWriter writer) {
        long time = append.time() == Append.NO_TIME ? AppendBody.NO_TIME : append.time();
        PackedText.write(
                AppendBody.beginBody(writer, STREAM, time, excludesCurrent, false, features),
                formatIdentity(append.id()));
        PackedText.write(writer, append.card());
        AppendBody.writeTime(writer, time);
        PackedText.write(writer.writeVarLong(2L * MERCHANT_FIELD + 1), append.merchant());
        writer.writeVarLong(2L * AMOUNT_FIELD).writeSignedVarLong(append.amount());
    }

    private static void writeRefund(Refund refund, ByteWriter writer) {
        PackedText.write(
                DecisionRequestBody.beginBody(writer, STREAM, refund.isDropped() ? DROPPED_DECISION : DECISION),
                formatIdentity(refund.idempotencyKey()));
        PackedText.write(writer, refund.card());
        PackedText.write(DecisionRequestBody.beginEventId(writer, true), formatIdentity(refund.eventId()));
        writer.writeVarLong(0).writeSignedVarLong(refund.amount());
    }

    private static ByteWriter writeBounds(Bounds bounds, ByteWriter writer) {
        return writer.writeVarLong(bounds.maxStalenessMillis())
                .writeList(
                        bounds.minPositions(),
                        (position, out) ->
                                out.writeVarLong(position.partition()).writeVarLong(position.offset()));
    }

    private static Features readFeatures(ByteReader reader) {
        @Nullable KeyValues[] keys = new KeyValues[reader.readCount()];
        for (int count = keys.length; count > 0; count--) {
            int keyIndex = reader.readVarInt();
            ByteReader content = new ByteReader(reader.readSizedBytes());
            if (content.hasRemaining()) {
                keys[keyIndex] = new KeyValues(readHeader(content.readVarInt(), content), readValues(content));
                // A key with `first` or `last` ends with the aggregates that return hashes, and no field is sensitive.
                if (content.hasRemaining() && content.readCount() > 0) {
                    throw new IllegalStateException("keyIndex=%s reports a hashed aggregate".formatted(keyIndex));
                }
                content.requireEnd();
            }
        }
        return new Features(keys[0], keys[1], keys[2]);
    }

    private static Appended readAppended(int partition, @Nullable Features features, ByteReader reader) {
        AppendAnswer answer = AppendAnswer.read(reader, partition);
        Position original = answer.originalPosition();
        return new Appended(
                answer.position(),
                answer.asOf(),
                original != null,
                original == null ? answer.position() : original,
                readValues(reader),
                features);
    }

    private static Outcome convertOutcome(EncodedOutcome outcome) {
        return new Outcome(
                outcome.position(),
                outcome.time(),
                outcome.isApproved(),
                outcome.reason(),
                outcome.decisionId().toString().replace("-", ""),
                (Long) readFields(outcome.eventValues()).getOrDefault(REFUNDED_FIELD, 0L));
    }

    private static ReadHeader readHeader(int partition, ByteReader reader) {
        return new ReadHeader(
                Position.read(reader, partition), reader.readVarLong(), reader.readBoolean(), reader.readVarLong());
    }

    private static AggregateList readValues(ByteReader reader) {
        List<Optional<?>> values = reader.readList(in -> Optional.ofNullable(AggregateValues.read(in)));
        return new AggregateList(
                values.stream()
                        .limit(TOTAL_COUNT)
                        .map(Optional::orElseThrow)
                        .map(value -> value instanceof AggregateValues.Incomplete marked ? marked.value() : value)
                        .map(Long.class::cast)
                        .toList(),
                values.stream().skip(TOTAL_COUNT).toList(),
                values.stream()
                        .limit(TOTAL_COUNT)
                        .anyMatch(value -> value.orElseThrow() instanceof AggregateValues.Incomplete));
    }

    static Map<Integer, Long> readSources(ByteReader reader) {
        Map<Integer, Long> offsets = new TreeMap<>();
        for (int count = reader.readCount(); count > 0; count--) {
            offsets.put(reader.readVarInt(), reader.readVarLong());
        }
        return offsets;
    }

    private static StoredEvent readEvent(int partition, ByteReader reader) {
        long time = reader.readVarLong();
        Position position = Position.read(reader, partition);
        Map<Integer, Object> fields = readFields(reader);
        return new StoredEvent(
                time,
                position,
                (String) Objects.requireNonNull(fields.get(MERCHANT_FIELD)),
                (Long) Objects.requireNonNull(fields.get(AMOUNT_FIELD)),
                (Long) Objects.requireNonNull(fields.get(REFUNDED_FIELD)));
    }

    static Map<Integer, Object> readFields(ByteReader reader) {
        Map<Integer, Object> fields = new HashMap<>();
        while (reader.hasRemaining()) {
            int tag = reader.readVarInt();
            fields.put(tag / 2, tag % 2 == 1 ? PackedText.read(reader) : Long.valueOf(reader.readSignedVarLong()));
        }
        return fields;
    }

    private static int findField(String name) {
        return SimulatedCluster.getStream().fields().stream()
                .map(SchemaDescriptor.Field::name)
                .toList()
                .indexOf(name);
    }
}
