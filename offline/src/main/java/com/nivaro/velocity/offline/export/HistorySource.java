package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;

/** The partitions of a cluster or of a backup, for one stream. Thread-safe, with one call at a time for each partition. */
public interface HistorySource {
    int getPartitionCount();

    /** Returns an offset that no record to export exceeds. */
    long getLastOffset(int partition);

    /** It may block. */
    HistoryPage readPage(int partition, HistoryRequestBody request) throws IOException;
}
