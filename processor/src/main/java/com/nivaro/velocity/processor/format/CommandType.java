package com.nivaro.velocity.processor.format;

import static com.nivaro.velocity.protocol.frame.BackupStep.END_BINDINGS;
import static com.nivaro.velocity.protocol.frame.BackupStep.END_DELIVERIES;
import static com.nivaro.velocity.protocol.frame.BackupStep.END_WRITES;
import static com.nivaro.velocity.protocol.frame.BackupStep.PREPARE;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupStep;
import org.jspecify.annotations.Nullable;

/**
 * The commands of a log entry. A command is a {@code u8} code, a {@code var} length and a body, in the encodings of
 * {@code docs/internals/protocol.md}. Codes and bodies are stored in the log: to change a body, add a type.
 *
 * <p>A new command needs a constant here, and a case in {@code CommandHandlers}.
 */
public enum CommandType {
    /** A new event; see {@link AppendCommand}. */
    APPEND(14, Offset.NEXT, END_WRITES),
    /** An {@link #APPEND} in the format of release 0.1.0. */
    V010_APPEND(1, Offset.NEXT, END_WRITES),
    /** A repeated event: {@code var} stream, {@code text} primary key, the original {@code position}. */
    DUPLICATE(2, Offset.NEXT, END_WRITES),
    /** A request without effect: {@code u8} error code, {@code string} message. */
    REFUSE(3, Offset.NEXT, END_WRITES),
    /** A new binding: {@code var} key length, the record's key, the record's value. */
    BIND(4, Offset.NEXT, END_BINDINGS),
    /** A repeated binding. The body is empty. */
    REPEAT_BINDING(5, Offset.NEXT, END_WRITES),
    /** A repeated decision: the value of its outcome record. */
    REPLAY_OUTCOME(7, Offset.NEXT, END_WRITES),
    /** The deltas of one source, as release 0.1.0 logged them. */
    V010_DELIVER(8, Offset.NEXT, END_DELIVERIES),
    /** Deltas of any sources: unless it is empty, the {@code var} base time of their events and a sequence of {@code DeltaRun}s. */
    DELIVER_RUNS(60, Offset.NEXT, END_DELIVERIES),
    /** Pairs of {@code var} destination and {@code var} sequence number, up to which the outbox is discarded. */
    TRIM(9, Offset.NEXT, PREPARE),
    /**
     * The {@code var} offset of an earlier digest command and the owner's {@code i64} digest at that offset. From feature
     * level 2, pairs of a {@code var} node and a sized batch of its {@code WindowProbes} follow.
     */
    DIGEST(15, Offset.NEXT, PREPARE),
    /** A {@link #DIGEST} of release 0.1.0, which computed another hash. It has no effect. */
    V010_DIGEST(10, Offset.NEXT, PREPARE),
    /** The {@code var} source and {@code var} sequence number up to which deltas were lost here and trimmed there. */
    SKIP_DELTAS(11, Offset.NEXT, END_DELIVERIES),
    /**
     * From feature level 2: triples of a {@code var} source, sequence number and offset, through which that source has no
     * later delta for this partition. It takes no offset, because every other partition would then log that one.
     */
    REFLECTED_OFFSETS(61, Offset.NONE, null),
    /** A repeated event with {@code exclude_current}: the whole answer; see {@code FirstAnswers}. */
    REPLAY_ANSWER(12, Offset.NEXT, END_WRITES),
    /** A conflicting event that raises {@link EventRecord#conflictTime}: the sized record key, the record's value. */
    RECORD_CONFLICT(13, Offset.NEXT, END_WRITES),

    /** A {@link #DECIDE} that release 0.1.0 logged. It is evaluated under the rules of that release. */
    V010_DECIDE(30, Offset.NEXT, END_WRITES),

    /** The same for a {@link #GUARDED_APPEND}: the sized decision body, a snapshot, and a {@link #V010_APPEND}. */
    V010_GUARDED_APPEND(31, Offset.NEXT, END_WRITES),

    /**
     * A new decision on an event or a key: the sized decision body, a snapshot of {@code KeyStateUpdates}, the sized
     * state of each local key that the decision uses, then the event's record value unless there is none.
     */
    DECIDE(33, Offset.NEXT, END_WRITES),

    /**
     * A new event with a decision: the body of an {@link #APPEND}, with the {@code var} decision, its sized parameters and
     * a snapshot, with the state of local keys, in front of the fields. It is refused when it is applied if the decision needs a window that no longer covers the event.
     */
    GUARDED_APPEND(34, Offset.NEXT, END_WRITES),

    /**
     * From feature level 3: the {@code string} reason of a recorded outcome, which is empty for an approval, and the body of a
     * {@link #GUARDED_APPEND}. The reason replaces the decision's conditions.
     */
    APPEND_WITH_OUTCOME(36, Offset.NEXT, END_WRITES),

    /** From feature level 3: the new event of the next command has its {@code RecentValues} kept. It takes no answer, and the body is empty. */
    KEEP_VALUES(37, Offset.NONE, null),
    /** A repeated event with a decision: the sized outcome record, then the body of a {@link #DUPLICATE}. */
    GUARDED_DUPLICATE(32, Offset.NEXT, END_WRITES),

    /**
     * Sets log time, as the last command of its entry: the {@code var} time and, if that is earlier, each table's {@code
     * var} completion time. A later time pauses a {@code RetentionHorizon} that has no lag.
     */
    TIME_STEP(20, Offset.NEXT, END_WRITES),

    /**
     * From feature level 2, before a {@link #TIME_STEP}: the {@code var} lag of the {@code RetentionHorizon}, the {@code
     * var} cluster time, and whether the horizon goes back to that time.
     */
    HORIZON_LAG(21, Offset.NEXT, END_WRITES),

    /** From feature level 2: the aggregates of the later answers of this entry are incomplete. The body is empty. */
    UNCERTAIN_TIME(22, Offset.NEXT, END_WRITES),

    /**
     * Activates the {@code EvaluationRules} of the second feature level. It is the first command of its entry, and takes no
     * offset and no answer. The body is empty.
     */
    ACTIVATE_RULES(70, Offset.NONE, null),
    /** The end of a restore from backup: the {@code var} time from which writes may be lost. */
    RESTORE(40, Offset.NEXT, END_WRITES),

    /** An operator's acceptance of that loss. The body is empty, or that time if the partition has lost its record of it. */
    ACCEPT_RESTORE(41, Offset.NEXT, END_WRITES),

    /** Takes the position of a command that a restore leaves out, or fills an entry that only advances log time. The body is empty. */
    OMITTED(42, Offset.NEXT, END_WRITES),

    /** The first command after accepted data loss: the new timeline's id, and the {@code var} offset that was kept. */
    FORK(43, Offset.NEXT, END_WRITES),

    /** A {@link #FORK} that also moves to a random offset of its timeline, and tells every destination of deltas. */
    START_TIMELINE(46, Offset.NEXT, END_WRITES),

    /**
     * At feature level 2, the last command of an owner that steps down with uncommitted entries: the list of each
     * stream's {@code var} number of outcomes before them. A {@link #START_TIMELINE} that follows directly inherits those.
     */
    STEP_DOWN(48, Offset.NEXT, END_WRITES),

    /** From feature level 3: starts the {@code RecentEpochs}. Like {@link #ACTIVATE_RULES}, it precedes the commands of its entry. */
    RECORD_EPOCHS(52, Offset.NONE, null),

    /** From feature level 3, the first command after a restart of a majority: the {@code var} number of offsets to skip. */
    SKIP_OFFSETS(53, Offset.NEXT, null),

    /** From feature level 3: the {@code var} offset that a client has had acknowledged. If it is lost, decisions stop. */
    REPORT_LOST_POSITION(54, Offset.NEXT, null),

    /** From feature level 4: the {@code string} of one of the {@code RecordLosses}. Unless it has been reported before, decisions stop. */
    REPORT_RECORD_LOSS(55, Offset.NEXT, null),

    /** Marks the aggregates of all secondary keys as incomplete until their windows have passed. The body is empty. */
    MARK_INEXACT(47, Offset.NEXT, END_WRITES),

    /** Follows {@link #RESTORE}: the id of the backup's cluster, and the {@code var} offset before any omitted write. */
    FORK_CLUSTER(44, Offset.NEXT, END_WRITES),

    /** From feature level 3: an {@code ArchiveReport}. */
    REPORT_ARCHIVE(80, Offset.NEXT, END_WRITES),

    /** From feature level 3, after {@link #RESTORE}: the {@code i64} id of the fenced archive, and the {@code var} number of the fence. */
    FENCED_RESTORE(81, Offset.NEXT, END_WRITES),

    /** From feature level 3: the {@code Tombstone} of a primary key. A repetition has no effect. */
    ERASE(90, Offset.NEXT, END_WRITES),

    /** From feature level 4: the {@code var} stream whose {@code TombstoneForwarding} starts or continues. */
    FORWARD_TOMBSTONES(91, Offset.NEXT, END_WRITES),

    /** Answers with its position and the partition's timelines. The body is empty. */
    MARK_HISTORY(45, Offset.NEXT, END_WRITES),

    /** From feature level 2: raises the count of {@code DecisionFences}. The body is empty. */
    FENCE_DECISIONS(35, Offset.NEXT, END_WRITES),
    /** The next version of the schema: its {@code var} number and its source. */
    SCHEMA(50, Offset.NEXT, END_WRITES),
    /**
     * Stored events for added columns: {@code var} stream, the {@link ScanPosition} at which the range starts, for each event
     * {@code true} and its sized key and value, {@code false}, the position at which it ends, and the {@code var}
     * number of events that count as progress.
     */
    BACKFILL(51, Offset.NEXT, END_WRITES);

    /** Which offset of its partition a command takes. */
    private enum Offset {
        NEXT,
        NONE
    }

    private static final @Nullable CommandType[] BY_CODE = new CommandType[256];

    static {
        for (CommandType type : values()) {
            if (BY_CODE[type.code] != null) {
                throw new IllegalStateException(
                        "%s and %s both have code=%s".formatted(BY_CODE[type.code], type, type.code));
            }
            BY_CODE[type.code] = type;
        }
    }

    private final int code;
    private final boolean takesOffset;
    private final @Nullable BackupStep backupEndStep;

    /**
     * @param backupEndStep the step after which a backup omits the command. That is {@code PREPARE} for a digest, which
     *     would reveal an omission. It is null for a command that does not take exactly one offset, because {@link #OMITTED} takes one.
     */
    CommandType(int code, Offset offset, @Nullable BackupStep backupEndStep) {
        this.code = code;
        takesOffset = offset == Offset.NEXT;
        this.backupEndStep = backupEndStep;
        if (!takesOffset && backupEndStep != null) {
            throw new IllegalArgumentException(
                    "command code=%s takes no offset, but has backupEndStep=%s".formatted(code, backupEndStep));
        }
    }

    public boolean takesOffset() {
        return takesOffset;
    }

    /** Returns whether a backup keeps this command if it was applied while {@code completedStep} was the last step. */
    public boolean isInBackupAfter(BackupStep completedStep) {
        return backupEndStep == null || completedStep.compareTo(backupEndStep) < 0;
    }

    public static CommandType read(ByteReader reader) {
        int code = reader.readByte();
        CommandType type = BY_CODE[code];
        if (type == null) {
            throw new IllegalStateException("unknown command type %s: the log is from a newer version".formatted(code));
        }
        return type;
    }

    public static void writeRefusal(ErrorCode code, String message, ByteWriter entry) {
        int prefixOffset = REFUSE.beginCommand(entry);
        entry.writeByte(code.getWireCode()).writeString(message);
        SizePrefix.endContent(entry, prefixOffset);
    }

    /** Starts a command and returns the offset to pass to {@link SizePrefix#endContent}. */
    public int beginCommand(ByteWriter entry) {
        return SizePrefix.beginContent(entry.writeByte(code));
    }

    public void writeCommand(byte[] array, int offset, int length, ByteWriter entry) {
        entry.writeByte(code).writeVarLong(length).writeBytes(array, offset, length);
    }
}
