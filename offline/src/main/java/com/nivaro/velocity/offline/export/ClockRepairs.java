package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The records of one partition at which log time goes back, as it does after a repair of the clocks. The records before such a one
 * are merged at its time, because their own would hold back all that follow them.
 */
public final class ClockRepairs {
    /** Events of release 0.1.0 show their own times, which go back all the time. The largest steps are kept. */
    private static final int MAX_COUNT = 64;

    private record Repair(long offset, long logTime, long stepMillis) {}

    private final PriorityQueue<Repair> repairs = new PriorityQueue<>(Comparator.comparingLong(Repair::stepMillis));

    static ClockRepairs read(ByteReader reader) {
        var result = new ClockRepairs();
        result.repairs.addAll(
                reader.readList(_ -> new Repair(reader.readVarLong(), reader.readVarLong(), reader.readVarLong())));
        return result;
    }

    void write(ByteWriter writer) {
        writer.writeList(
                new ArrayList<>(repairs),
                (repair, _) -> writer.writeVarLong(repair.offset)
                        .writeVarLong(repair.logTime)
                        .writeVarLong(repair.stepMillis));
    }

    /** Notes the record at {@code offset}, if it is behind the record before it. */
    void addRecord(long offset, long logTime, long previousLogTime) {
        if (logTime < previousLogTime) {
            repairs.add(new Repair(offset, logTime, previousLogTime - logTime));
            if (repairs.size() > MAX_COUNT) {
                repairs.remove();
            }
        }
    }

    /** Returns the lowest log time of a record and of those that follow it. */
    long findMergeTime(long offset, long logTime) {
        long time = logTime;
        if (!repairs.isEmpty()) {
            for (Repair repair : repairs) {
                time = repair.offset > offset ? Math.min(time, repair.logTime) : time;
            }
        }
        return time;
    }
}
