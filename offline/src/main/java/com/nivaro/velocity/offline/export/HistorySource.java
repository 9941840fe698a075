package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;

/** The partitions of a cluster or of a backup, for one stream. Thread-safe, with one page at a time for each partition. */
public interface HistorySource {
    int getPartitionCount();

    /** Returns an offset that no record to export exceeds. */
    long getLastOffset(int partition);

    /** Returns a number that rises with each erasure in the stream. Later pages hide all that it counts. It may block. */
    long countErasures(int streamId) throws IOException;

    /** It may block. */
    HistoryPage readPage(int partition, HistoryRequestBody request) throws IOException;
}
