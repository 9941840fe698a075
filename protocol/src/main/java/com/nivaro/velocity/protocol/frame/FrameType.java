package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.upgrade.Feature;
import org.jspecify.annotations.Nullable;

/**
 * The first byte after a frame's length. A request declares here how clients and nodes treat it. Bodies are in {@code
 * docs/internals/protocol.md}, which also tells how to add a request.
 */
public enum FrameType {
    HELLO(1),
    WELCOME(2),
    OWNER_CHANGED(3),
    RESPONSE(4),
    CLOCK(5),
    LAYOUT_CHANGED(47),
    SCHEMA_CHANGED(85),
    SUSPECTS_CHANGED(110),

    APPEND(10, Kind.FORWARDED_WRITE, Target.KEY, Effect.CHANGE, Clock.REQUIRED_FOR_GUARD, Access.APPEND_TO_STREAM),
    APPEND_WITH_OUTCOME(
            15,
            Kind.FORWARDED_WRITE,
            Target.KEY,
            Effect.CHANGE,
            Clock.REQUIRED,
            Access.ADMINISTER_CLUSTER,
            Feature.RECORDED_OUTCOMES),
    BIND(11, Kind.FORWARDED_WRITE, Target.KEY, Effect.NONE, Clock.REQUIRED, Access.DECIDE_ON_STREAM),
    DECIDE(12, Kind.FORWARDED_WRITE, Target.KEY, Effect.CHANGE, Clock.REQUIRED, Access.DECIDE_ON_STREAM),
    CHECKED_DECIDE(
            13, Kind.FORWARDED_WRITE, Target.PARTITION, Effect.CHANGE, Clock.REQUIRED, Access.ADMINISTER_CLUSTER),
    FENCE_DECISIONS(
            14, Kind.OWNER_WRITE, Target.EVERY_PARTITION, Effect.NONE, Clock.IGNORED, Access.ADMINISTER_CLUSTER),
    MARK_HISTORY(77, Kind.OWNER_WRITE, Target.EVERY_PARTITION, Effect.NONE, Clock.IGNORED, Access.WRITE_ANY_STREAM),
    REPORT_LOST_POSITION(
            101,
            Kind.OWNER_WRITE,
            Target.EVERY_PARTITION,
            Effect.NONE,
            Clock.IGNORED,
            Access.DECIDE_ON_ANY_STREAM,
            Feature.POSITION_CHECKS),
    REPORT_ARCHIVE(
            131,
            Kind.OWNER_WRITE,
            Target.EVERY_PARTITION,
            Effect.NONE,
            Clock.IGNORED,
            Access.ADMINISTER_CLUSTER,
            Feature.ARCHIVE),
    ACCEPT_RESTORE(
            76, Kind.OWNER_WRITE, Target.EVERY_PARTITION, Effect.CHANGE, Clock.IGNORED, Access.ADMINISTER_CLUSTER),

    ERASE(140, Kind.FORWARDED_WRITE, Target.KEY, Effect.CHANGE, Clock.IGNORED, Access.ERASE_IN_STREAM, Feature.ERASURE),
    ADD_TOMBSTONE(
            141,
            Kind.OWNER_WRITE,
            Target.EVERY_PARTITION,
            Effect.CHANGE,
            Clock.IGNORED,
            Access.ERASE_IN_STREAM,
            Feature.ERASURE),

    READ_AGGREGATES(20, Kind.READ, Target.KEY, Effect.NONE, Clock.LIMITS_STALENESS, Access.READ_STREAM),
    READ_EVENT(21, Kind.READ, Target.KEY, Effect.NONE, Clock.LIMITS_STALENESS, Access.READ_STREAM),
    LIST_EVENTS(
            120, Kind.READ, Target.KEY, Effect.NONE, Clock.LIMITS_STALENESS, Access.LIST_STREAM, Feature.HISTORY_READS),
    READ_HISTORY(
            121, Kind.READ, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.EXPORT_STREAM, Feature.HISTORY_READS),
    READ_ERASED_KEY(
            142,
            Kind.READ,
            Target.KEY,
            Effect.NONE,
            Clock.IGNORED,
            Access.ERASE_IN_STREAM,
            Feature.FORWARDED_TOMBSTONES),
    READ_STATE(65, Kind.READ, Target.KEY, Effect.NONE, Clock.LIMITS_STALENESS, Access.READ_STREAM),
    CHECK_ERASURE(
            160, Kind.READ, Target.KEY, Effect.NONE, Clock.IGNORED, Access.DECIDE_ON_STREAM, Feature.ERASURE_CHECKS),
    // Idempotency keys are shared by all streams, and a binding tells only that one is in use.
    READ_BINDING(22, Kind.READ, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.READ_ANY_STREAM_OUTCOME),
    READ_OUTCOME(23, Kind.READ, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.READ_STREAM_OUTCOME),
    READ_OUTCOME_FEED(24, Kind.READ, Target.EVERY_PARTITION, Effect.NONE, Clock.IGNORED, Access.READ_STREAM),
    READ_POSITION(100, Kind.READ, Target.EVERY_PARTITION, Effect.NONE, Clock.IGNORED, Access.WRITE_ANY_STREAM),
    READ_SCHEMA_PROGRESS(86, Kind.READ, Target.EVERY_PARTITION, Effect.NONE, Clock.IGNORED, Access.READ_ANY_STREAM),

    PING(30, Kind.CONTROL, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.AUTHENTICATED),
    STATUS(31, Kind.CONTROL, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.READ_ANY_STREAM),
    CHECKPOINT(32, Kind.CONTROL, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.ADMINISTER_CLUSTER),
    ACCEPT_DATA_LOSS(33, Kind.CONTROL, Target.PARTITION, Effect.CHANGE, Clock.IGNORED, Access.ADMINISTER_CLUSTER),
    CONFIRM_DISKS(34, Kind.CONTROL, Target.PARTITION, Effect.CHANGE, Clock.IGNORED, Access.ADMINISTER_CLUSTER),
    READ_LOG(
            130,
            Kind.CONTROL,
            Target.PARTITION,
            Effect.NONE,
            Clock.IGNORED,
            Access.ADMINISTER_CLUSTER,
            Feature.ARCHIVE),
    BACKUP_STEP(75, Kind.CONTROL, Target.PARTITION, Effect.NONE, Clock.REQUIRED, Access.ADMINISTER_CLUSTER),

    METADATA_COMMAND(
            45,
            Kind.METADATA,
            Target.PARTITION,
            Effect.CHANGE_UNLESS_DRY_RUN,
            Clock.IGNORED,
            Access.ADMINISTER_CLUSTER),
    READ_METADATA(46, Kind.METADATA, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.READ_ANY_STREAM);

    /** Which handler gets a request. One for the metadata partition always goes to {@code MetadataRequests}. */
    public enum Kind {
        /** A write that a follower passes to the owner, and then answers itself. Its delay counts against its timeout. */
        FORWARDED_WRITE,
        /** A write that only the owner takes. {@code PartitionState.prepareWrite} handles both kinds of write. */
        OWNER_WRITE,
        /** Starts with {@link ReadBounds}, and is handled by {@code ReadRequests}. */
        READ,
        /** Acts on the receiving shard or replica without a log entry, in {@code ControlRequests}. */
        CONTROL,
        /** Exists only for the metadata partition. */
        METADATA,
        NOT_A_REQUEST
    }

    /** How the sender chooses the partition. */
    public enum Target {
        /** By a key of a stream. The body depends on the schema, and can be an {@link UnroutedRequest}. */
        KEY,
        /** By any other rule. */
        PARTITION,
        /** One call sends the request to every partition. */
        EVERY_PARTITION
    }

    /** Whether a client reports {@code outcome_unknown} for an attempt that got no answer. */
    public enum Effect {
        /** The caller loses nothing by assuming that the request did not run. A binding alone decides nothing. */
        NONE,
        CHANGE,
        /** The body starts with a {@code bool} that is true for a dry run. */
        CHANGE_UNLESS_DRY_RUN
    }

    /** What a node does with the request while the sender's wall clock differs from cluster time. */
    public enum Clock {
        IGNORED,
        /** It refuses the request. */
        REQUIRED,
        /** The body is an {@link AppendBody}, which it refuses if that has a decision. */
        REQUIRED_FOR_GUARD,
        /** It tightens the staleness bound of the {@link ReadBounds} by the difference. */
        LIMITS_STALENESS
    }

    private static final @Nullable FrameType[] BY_CODE = new FrameType[256];

    static {
        for (FrameType type : values()) {
            if (BY_CODE[type.code] != null) {
                throw new IllegalStateException(
                        "%s and %s both have code=%s".formatted(BY_CODE[type.code], type, type.code));
            }
            BY_CODE[type.code] = type;
        }
    }

    private final int code;
    private final Kind kind;
    private final Target target;
    private final Effect effect;
    private final Clock clock;
    private final Access access;
    private final @Nullable Feature feature;

    /** Defines a frame that is not a request. A node refuses it as one, and tells only an administrator why. */
    FrameType(int code) {
        this(code, Kind.NOT_A_REQUEST, Target.PARTITION, Effect.NONE, Clock.IGNORED, Access.ADMINISTER_CLUSTER);
    }

    /** Defines a request. If {@code access} is per stream, its body has the stream's id first, after any read bounds. */
    FrameType(int code, Kind kind, Target target, Effect effect, Clock clock, Access access) {
        this(code, kind, target, effect, clock, access, null);
    }

    /** Defines a request that a node refuses with {@code no_quorum} until {@code feature} is active. */
    FrameType(
            int code, Kind kind, Target target, Effect effect, Clock clock, Access access, @Nullable Feature feature) {
        this.code = code;
        this.kind = kind;
        this.target = target;
        this.effect = effect;
        this.clock = clock;
        this.access = access;
        this.feature = feature;
    }

    public static FrameType read(ByteReader reader) {
        int code = reader.readByte();
        FrameType type = BY_CODE[code];
        if (type == null) {
            throw new MalformedDataException("unknown frame type %s".formatted(code));
        }
        return type;
    }

    /** Returns null for a type of a later release. */
    public static @Nullable FrameType readIfKnown(ByteReader reader) {
        return BY_CODE[reader.readByte()];
    }

    public Kind getKind() {
        return kind;
    }

    public Target getTarget() {
        return target;
    }

    public Clock getClock() {
        return clock;
    }

    public Access getAccess() {
        return access;
    }

    /** Returns null if every supported feature level has this type. */
    public @Nullable Feature getFeature() {
        return feature;
    }

    /** Returns whether the request with {@code body} changes anything; see {@link Effect}. */
    public boolean hasEffect(byte[] body) {
        return switch (effect) {
            case NONE -> false;
            case CHANGE -> true;
            case CHANGE_UNLESS_DRY_RUN -> body[0] == 0;
        };
    }

    public boolean isForwardable() {
        return kind == Kind.FORWARDED_WRITE;
    }

    /** Returns whether a replica answers this read from many stored records, which takes far longer than other reads. */
    public boolean readsHistory() {
        return this == LIST_EVENTS || this == READ_HISTORY || this == READ_ERASED_KEY;
    }

    /** Returns whether this is the second step of a decision. */
    public boolean isDecision() {
        return this == DECIDE || this == CHECKED_DECIDE;
    }

    /** Returns whether {@code frame}, which is not empty and is not advanced, has this type. */
    public boolean isTypeOf(ByteReader frame) {
        return (frame.getArray()[frame.getOffset()] & 0xFF) == code;
    }

    /** Starts a frame of this type and returns the offset to pass to {@link ByteWriter#endLengthPrefix}. */
    public int beginFrame(ByteWriter writer) {
        int prefixOffset = writer.beginLengthPrefix();
        writer.writeByte(code);
        return prefixOffset;
    }
}
