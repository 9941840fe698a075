package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.processor.format.BindingRecord;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.history.EventListing;
import com.nivaro.velocity.processor.history.HistoryPageQuery;
import com.nivaro.velocity.processor.history.HistoryQuery;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ArchivedDecisions;
import com.nivaro.velocity.processor.state.Erasures;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import com.nivaro.velocity.protocol.frame.ListRequestBody;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Validates the read requests of {@code docs/internals/protocol.md} and writes their answers, with the schema at that later time. */
public final class ReadRequests {
    private static final byte[][] NO_RECORD_KEYS = {};

    private final RequestValidator validator;
    private final PartitionComponents components;

    public ReadRequests(RequestValidator validator, PartitionComponents components) {
        this.validator = validator;
        this.components = components;
    }

    public PreparedRead prepareRead(FrameType type, ByteReader body) {
        PreparedRead read = switch (type) {
            case READ_AGGREGATES -> prepareAggregatesRead(body);
            case READ_EVENT -> prepareEventRead(body);
            case LIST_EVENTS -> prepareListing(body);
            case READ_HISTORY -> prepareHistoryPage(body);
            case READ_ERASED_KEY -> prepareErasedKeyRead(body);
            case READ_STATE -> prepareStateRead(body);
            case CHECK_ERASURE -> ErasureCheck.read(validator, components.erasures(), body);
            case READ_BINDING -> prepareBindingRead(body);
            case READ_OUTCOME -> prepareOutcomeRead(body);
            case READ_OUTCOME_FEED -> prepareFeedRead(body);
            case READ_POSITION -> new PositionRead(components, body.readCounter());
            case READ_SCHEMA_PROGRESS ->
                new SchemaProgressRead(
                        components.windows(), components.progress().getHorizon());
            default -> throw new MalformedDataException("frame type %s is not a read".formatted(type));
        };
        body.requireEnd();
        return read;
    }

    private PreparedRead prepareAggregatesRead(ByteReader body) {
        StreamDefinition stream = validator.readStream(body);
        int keyIndex = body.readVarInt();
        if (keyIndex >= stream.keys().size()) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_KEY_NAME, "stream %s has no key index=%s".formatted(stream.name(), keyIndex));
        }
        VelocityException refusal = findKeyRefusal(components.getSchema(), stream.id(), keyIndex);
        if (refusal != null) {
            throw refusal;
        }
        int flags = RequestFlags.readFlags(body, RequestFlags.LIST_SOURCES | RequestFlags.ALLOW_PARTIAL);
        boolean isSecondary = stream.keys().get(keyIndex).isSecondary();
        boolean listsSources = (flags & RequestFlags.LIST_SOURCES) != 0 && isSecondary;
        int keyOffset = validator.validateOwnKey(body, stream.keys().get(keyIndex));
        byte[] key = Arrays.copyOfRange(body.getArray(), keyOffset, body.getOffset());
        return new AggregatesRead(
                components.windows(),
                stream.id(),
                keyIndex,
                isSecondary,
                key,
                listsSources ? components.inbox() : null,
                (flags & RequestFlags.ALLOW_PARTIAL) != 0);
    }

    /** A pending version may already serve elsewhere, so the refusal of its new key must not be final. */
    private static @Nullable VelocityException findKeyRefusal(Schema schema, int streamId, int keyIndex) {
        StreamDefinition stream = schema.getStreams().get(streamId);
        KeyDefinition key = stream.keys().get(keyIndex);
        if (!key.isDropped() || stream.hasState(keyIndex)) {
            return null;
        }
        return schema.getDeclaredStreams().get(streamId).hasDroppedKey(keyIndex)
                ? new VelocityException(
                        ErrorCode.UNKNOWN_KEY_NAME,
                        "key %s has been dropped from stream %s".formatted(key.name(), stream.name()))
                : new VelocityException(
                        ErrorCode.AGGREGATE_INCOMPLETE,
                        "key %s is new in schema version=%s, which is pending until its aggregates are complete"
                                .formatted(key.name(), schema.getVersion()));
    }

    private PreparedRead prepareEventRead(ByteReader body) {
        StreamDefinition stream = validator.readStream(body);
        return new EventRead(components, stream.id(), validator.readEventKey(body, stream));
    }

    private HistoryRead prepareListing(ByteReader body) {
        var identity = new ByteReader(body.getArray(), body.getOffset(), body.getRemaining());
        validator.validateOwnKey(identity, validator.readStream(identity).getPrimaryKey());
        ListRequestBody request = ListRequestBody.read(body);
        return new ListingRead(components, request);
    }

    private HistoryRead prepareHistoryPage(ByteReader body) {
        validator.readStream(new ByteReader(body.getArray(), body.getOffset(), body.getRemaining()));
        HistoryRequestBody request = HistoryRequestBody.read(body);
        HistoryPageQuery.readHint(request);
        return () -> new HistoryPageQuery(components, request);
    }

    private PreparedRead prepareErasedKeyRead(ByteReader body) {
        StreamDefinition stream = validator.readStream(body);
        int keyOffset = validator.validateOwnKey(body, stream.getPrimaryKey());
        byte[] key = Arrays.copyOfRange(body.getArray(), keyOffset, body.getOffset());
        return ErasedKeyRead.create(components, stream.id(), key, body.readCounter());
    }

    private PreparedRead prepareStateRead(ByteReader body) {
        StreamDefinition stream = validator.readStream(body);
        int keyOffset = validator.validateOwnKey(body, stream.getPrimaryKey());
        ByteWriter value = new ByteWriter().writeBytes(body.getArray(), keyOffset, body.getOffset() - keyOffset);
        int keyIndex = 0;
        if (body.hasRemaining()) {
            keyIndex = body.readVarInt();
            if (keyIndex >= stream.keys().size() || !stream.keys().get(keyIndex).isLocal()) {
                throw new VelocityException(
                        ErrorCode.UNKNOWN_KEY_NAME,
                        "stream %s has no local key index=%s".formatted(stream.name(), keyIndex));
            }
            int fieldsOffset = body.getOffset();
            RequestValidator.validateLocalFields(body, stream.keys().get(keyIndex));
            value.writeBytes(body.getArray(), fieldsOffset, body.getOffset() - fieldsOffset);
        }
        return new StateRead(
                components,
                stream.id(),
                keyIndex,
                RecordKeys.createStateKey(stream.keys().get(keyIndex), value.getArray(), 0, value.getSize()));
    }

    private PreparedRead prepareBindingRead(ByteReader body) {
        int keyOffset = validator.validateOwnKey(body, RequestValidator.IDEMPOTENCY_KEY);
        return new BindingRead(
                components, RecordKeys.createBindingKey(body.getArray(), keyOffset, body.getOffset() - keyOffset));
    }

    private PreparedRead prepareOutcomeRead(ByteReader body) {
        int keyOffset = RequestValidator.validateKey(body, RequestValidator.IDEMPOTENCY_KEY);
        String key = PackedText.read(new ByteReader(body.getArray(), keyOffset, body.getOffset() - keyOffset));
        return new OutcomeRead(
                components.archivedDecisions(),
                components.erasures(),
                body.hasRemaining() ? body.readVarInt() : null,
                OutcomeKeys.listRecordKeys(key).toArray(byte[][]::new));
    }

    private PreparedRead prepareFeedRead(ByteReader body) {
        int streamId = validator.readStream(body).id();
        long skipCount = body.readVarLong();
        long limit = body.readVarLong();
        if (limit < 1 || limit > Limits.MAX_OUTCOME_FEED_COUNT) {
            throw RequestValidator.createInvalidInput("limit must be 1 to " + Limits.MAX_OUTCOME_FEED_COUNT);
        }
        if (skipCount < 0) {
            throw RequestValidator.createInvalidInput("the number of outcomes to skip exceeds 63 bits");
        }
        boolean reportsExpiry = body.hasRemaining() && body.readByte() == RequestFlags.FEED_REPORTS_EXPIRY;
        return new FeedRead(components, validator.getPartitionCount(), streamId, skipCount, (int) limit, reportsExpiry);
    }

    /** Lists the delivered offsets of {@code sources} unless it is null. */
    private record AggregatesRead(
            PartitionWindows allWindows,
            int streamId,
            int keyIndex,
            boolean isSecondaryKey,
            byte[] key,
            @Nullable Inbox sources,
            boolean allowsPartialAnswer)
            implements PreparedRead {
        @Override
        public byte[][] getRecordKeys() {
            return NO_RECORD_KEYS;
        }

        @Override
        public boolean hasAggregates() {
            return true;
        }

        @Override
        public char getKeyFingerprint() {
            return KeyFingerprints.fromKeyHash(ClusterLayout.hashKey(key, 0, key.length));
        }

        @Override
        public void prefetchAnswer() {
            WindowStore store =
                    allWindows.getWindows(streamId, keyIndex).getColumns().getStore();
            store.prefetch(store.hashKey(key, 0, key.length));
        }

        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            return allWindows.isErased(allWindows.getWindows(streamId, keyIndex), key, 0)
                    ? Erasures.createRefusal()
                    : findKeyRefusal(allWindows.getSchema(), streamId, keyIndex);
        }

        @Override
        public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
            KeyWindows windows = allWindows.getWindows(streamId, keyIndex);
            windows.loadTotals(key, 0, key.length, asOf);
            windows.writeTotals(answer);
            if (sources == null) {
                answer.writeVarLong(0);
            } else {
                sources.writeSourceOffsets(answer);
            }
        }
    }

    private record ListingRead(PartitionComponents components, ListRequestBody request) implements HistoryRead {
        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            return components.erasures().getTombstones().containsKey(request.streamId(), request.primaryKey(), 0)
                    ? Erasures.createRefusal()
                    : null;
        }

        @Override
        public HistoryQuery beginQuery() {
            return new EventListing(components, request);
        }

        @Override
        public long getMinOffset() {
            return request.cursor().isEmpty() ? 0 : request.getEndOffset() - 1;
        }
    }

    /** A read of one record of the primary key or of an idempotency key. */
    private interface SingleRecordRead extends PreparedRead {
        byte[] key();

        @Override
        default byte[][] getRecordKeys() {
            return new byte[][] {key()};
        }

        @Override
        default boolean isSecondaryKey() {
            return false;
        }
    }

    private record BindingRead(PartitionComponents components, byte[] key) implements SingleRecordRead {
        @Override
        public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
            byte[] value = stored[0];
            answer.writeBoolean(value != null);
            if (value != null) {
                answer.writeVarLong(BindingRecord.getTargetPartition(value));
            } else if (components.windows().getRules().isActive()) {
                // Without this flag, a client of release 0.3.0 skips its check for a lost quoted binding.
                answer.writeBoolean(true);
            }
        }
    }

    private record EventRead(PartitionComponents components, int streamId, byte[] key) implements SingleRecordRead {
        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            return components.erasures().getTombstones().containsKeyOf(key) ? Erasures.createRefusal() : null;
        }

        /** Until log time has expired the event, the next entry can lengthen its retention or decide on it. */
        @Override
        public boolean awaitsLogTime(byte[] @Nullable [] stored, long asOf) {
            long logTime = components.progress().getLogTime();
            return findEvent(stored[0], asOf, asOf) == null && findEvent(stored[0], logTime, logTime) != null;
        }

        @Override
        public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
            EventRecord event = findEvent(stored[0], components.progress().getLogTime(), asOf);
            if (event == null) {
                answer.writeBoolean(false);
                return;
            }
            answer.writeBoolean(true).writeVarLong(event.time());
            answer.writeVarLong(event.epoch()).writeVarLong(event.offset());
            FieldValues values = event.loadFields(new FieldValues(getStream().fields()));
            values.writeFields(answer);
        }

        private @Nullable EventRecord findEvent(byte @Nullable [] value, long logTime, long asOf) {
            EventRecord event = EventRecord.findRetained(
                    value, components.progress().getHorizon().getExpiredTime(getStream(), logTime, asOf));
            return event == null || event.isRejected() ? null : event;
        }

        private StreamDefinition getStream() {
            return components.getSchema().getStreams().get(streamId);
        }
    }

    /** Finds no outcome of another stream than a given {@code streamId}, because the caller may have no role on it. */
    private record OutcomeRead(
            ArchivedDecisions archivedDecisions,
            Erasures erasures,
            @Nullable Integer streamId,
            byte[][] keys) implements PreparedRead {
        @Override
        public byte[][] getRecordKeys() {
            return keys;
        }

        @Override
        public boolean isSecondaryKey() {
            return false;
        }

        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            byte[] value = findOutcome(stored);
            if (value != null && erasures.getTombstones().hidesOutcome(value)) {
                return Erasures.createRefusal();
            }
            return value != null && archivedDecisions.isWaiting(OutcomeRecord.getOffset(value))
                    ? new VelocityException(ErrorCode.POSITION_NOT_REACHED, "the archive does not hold the outcome yet")
                    : null;
        }

        @Override
        public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
            byte[] value = findOutcome(stored);
            answer.writeBoolean(value != null);
            if (value != null) {
                OutcomeRecord.writeOutcome(value, answer);
            }
        }

        private byte @Nullable [] findOutcome(byte[] @Nullable [] stored) {
            byte[] value = OutcomeKeys.findOutcome(stored);
            return value != null && (streamId == null || OutcomeRecord.getStreamId(value) == streamId) ? value : null;
        }
    }

    private record StateRead(PartitionComponents components, int streamId, int keyIndex, byte[] key)
            implements SingleRecordRead {
        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            return components.erasures().getTombstones().containsKeyOf(key) ? Erasures.createRefusal() : null;
        }

        @Override
        public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
            KeyStateRecord.decodeValue(components.getSchema().getStreams().get(streamId), keyIndex, stored[0])
                    .writeMutableFields(answer);
        }
    }
}
