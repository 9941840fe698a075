package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the aggregates from before each event that was appended with {@code exclude_current}, and replays them to its
 * retries ({@code journal/design/retried-answers.md}). A record is a {@code u8} version, the {@code var} time of the event, the
 * {@code position} and {@code var} as_of of the answer, the {@code aggregates} and, if needed, the {@link AnswerHashIds}.
 */
public final class FirstAnswers {
    private static final int VERSION = 1;
    private static final byte[] NO_AGGREGATES = {0};

    /** A decoded record. */
    record Stored(long eventTime, long epoch, long offset, long asOf, byte[] aggregates) {
        static Stored decode(byte[] value) {
            ByteReader reader = FormatVersions.readVersion(new ByteReader(value), VERSION, "answer record");
            return new Stored(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readBytes(reader.getRemaining()));
        }

        boolean isExpired(long horizonTime) {
            return asOf <= horizonTime - RecordExpiry.ANSWER_RETENTION_MILLIS;
        }
    }

    private final ApplyProgress progress;
    private final RecentRecords records;
    private final EvaluationRules rules;
    private final ByteWriter key = new ByteWriter();

    public FirstAnswers(ApplyProgress progress, RecentRecords records, EvaluationRules rules) {
        this.rules = rules;
        this.progress = progress;
        this.records = records;
    }

    /**
     * Writes the answer to a retry of {@code original}. It has no aggregates unless {@code value}, the event's answer
     * record, is present and current. A record at another offset belongs to an expired event with the same id.
     */
    public static void writeReplay(
            EventRecord original,
            byte @Nullable [] value,
            long timeMillis,
            RetentionHorizon horizon,
            ByteWriter answer) {
        Stored first = value == null ? null : Stored.decode(value);
        if (first != null && (first.offset() != original.offset() || first.isExpired(horizon.getTime(timeMillis)))) {
            first = null;
        }
        long asOf = first == null ? timeMillis : first.asOf();
        AppendAnswer.writeDuplicate(
                answer, original.epoch(), original.offset(), asOf, original.epoch(), original.offset());
        answer.writeBytes(first == null ? NO_AGGREGATES : first.aggregates());
    }

    /**
     * Stores the totals of {@code primaryKey}, to which the event has not been added yet, and leaves them loaded.
     *
     * @param array has the event's record key from {@code eventKeyOffset}, which ends with {@code primaryKey}
     */
    public void storeAnswer(
            KeyWindows primary, byte[] array, int eventKeyOffset, WindowOperation primaryKey, long eventTime) {
        primary.loadTotals(array, primaryKey.keyOffset, primaryKey.keyLength, progress.getLogTime());
        key.clear();
        RecordKeys.writeAnswerKey(array, eventKeyOffset, primaryKey.keyOffset + primaryKey.keyLength, key);
        ByteWriter value = records.beginRecord(key.getArray(), 0, key.getSize());
        progress.writePosition(value.writeByte(VERSION).writeVarLong(eventTime));
        int aggregatesOffset = value.writeVarLong(progress.getLogTime()).getSize();
        progress.writeTotals(primary, value);
        if (rules.isActive()) {
            AnswerHashIds.writeIds(primary.getDefinition(), value, aggregatesOffset);
        }
        records.endRecord();
    }
}
