package com.nivaro.velocity.server.security;

import com.nivaro.velocity.protocol.frame.BackupTicket;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The caller that first sent each of the latest backup tickets to this node. Thread-safe. */
final class BackupCallers {
    /** Far above the number of backups whose files a node retains. */
    private static final int MAX_TICKET_COUNT = 1024;

    /** Oldest first. */
    private final SequencedMap<BackupTicket, Caller> callerByTicket = new LinkedHashMap<>();

    synchronized void recordCaller(BackupTicket ticket, Caller caller) {
        callerByTicket.putIfAbsent(ticket, caller);
        if (callerByTicket.size() > MAX_TICKET_COUNT) {
            callerByTicket.pollFirstEntry();
        }
    }

    synchronized @Nullable Caller findCaller(BackupTicket ticket) {
        return callerByTicket.get(ticket);
    }
}
