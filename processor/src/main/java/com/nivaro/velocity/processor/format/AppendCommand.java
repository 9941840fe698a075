package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendBody;

/**
 * The body of a {@link CommandType#APPEND}, and a reusable view of its time and flags. The body is the event's record
 * key, {@code signed} (time × 4 + flags) and the {@code fields} as sent. That time is relative to the time of the entry.
 */
public final class AppendCommand {
    public static final long NO_TIME = AppendBody.NO_TIME;
    private static final int FLAG_HAS_TIME = 1;
    private static final int FLAG_EXCLUDE_CURRENT = 2;
    private static final int FLAG_BITS = 2;

    private int flags;
    private long time;

    /** Writes the part of a body between the record key and the fields. {@code time} may be {@link #NO_TIME}. */
    public static ByteWriter writeHeader(long time, boolean excludesCurrent, long entryTime, ByteWriter entry) {
        long timeBits = time == NO_TIME ? 0 : (time - entryTime) << FLAG_BITS | FLAG_HAS_TIME;
        return entry.writeSignedVarLong(timeBits | (excludesCurrent ? FLAG_EXCLUDE_CURRENT : 0));
    }

    /** Advances {@code body} from the end of the record key to the fields. An event without a time gets {@code logTime}. */
    public void readHeader(ByteReader body, long entryTime, long logTime) {
        loadHeader(body.readSignedVarLong(), entryTime, logTime);
    }

    /** Like {@link #readHeader}, for the value of its {@code signed}. */
    public void loadHeader(long header, long entryTime, long logTime) {
        flags = (int) header;
        time = hasExplicitTime() ? entryTime + (header >> FLAG_BITS) : logTime;
    }

    /** Loads the values of a header in another encoding. {@code sentTime} may be {@link #NO_TIME}. */
    public void setHeader(long sentTime, boolean excludesCurrent, long logTime) {
        flags = (sentTime == NO_TIME ? 0 : FLAG_HAS_TIME) | (excludesCurrent ? FLAG_EXCLUDE_CURRENT : 0);
        time = hasExplicitTime() ? sentTime : logTime;
    }

    public long getTime() {
        return time;
    }

    public boolean hasExplicitTime() {
        return (flags & FLAG_HAS_TIME) != 0;
    }

    /** Returns whether the answer has the aggregates from before the event. */
    public boolean excludesCurrent() {
        return (flags & FLAG_EXCLUDE_CURRENT) != 0;
    }

    /** Returns the time of the request, or {@link #NO_TIME}. */
    public long getSentTime() {
        return hasExplicitTime() ? time : NO_TIME;
    }
}
