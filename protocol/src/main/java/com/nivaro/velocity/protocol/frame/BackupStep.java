package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * The steps of {@link FrameType#BACKUP_STEP}. One replica of every partition completes a step before any replica starts
 * the next. Each kind of command thus ends before the kind that it depends on: a trim depends on a delivery, a delivery
 * on a write, and a decision on a binding. See {@code journal/design/backup.md}.
 */
public enum BackupStep {
    /** Takes a checkpoint, so that the next one is short and few entries are recorded. */
    PREPARE,

    /** Starts recording applied entries, and retains the files of a new checkpoint. The backup has no later trim. */
    BEGIN,

    /** The backup has every delivery that was committed before this step, and none that is applied after it. */
    END_DELIVERIES,

    /** Likewise for events, decisions and every other command but bindings. */
    END_WRITES,

    /** Likewise for bindings. The recorded entries are then stored with the retained files. */
    END_BINDINGS;

    /** Ends the message of a refusal that a concurrent backup has caused, also in release 0.2.0. */
    public static final String CONFLICT_REASON = "another backup has started";

    public static BackupStep read(ByteReader reader) {
        int code = reader.readByte();
        if (code >= values().length) {
            throw new MalformedDataException("unknown backup step %s".formatted(code));
        }
        return values()[code];
    }

    /** The code of a step is its index. */
    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }
}
