package com.nivaro.velocity.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log whose objects are the claim 1, and those from a first through a last number. */
final class LogListingTest {
    private int requestCount;

    /** The longest log is that of {@code --retain 168h} after a year. */
    @ParameterizedTest
    @CsvSource({
        "2, 1, 1, 1",
        "2, 1000, 1, 16",
        "2, 1001, 1, 16",
        "2, 36000, 1, 16",
        "2, 36000, 35999, 1",
        "2, 36000, 50000, 16",
        "309000000, 315000000, 1, 30",
        "309000000, 315000000, 314999990, 1"
    })
    void findsTheLastObjectWithFewRequests(long firstSequence, long lastSequence, long hint, int maxRequestCount)
            throws IOException {
        assertThat(createListing(firstSequence, lastSequence).findLastSequence(hint))
                .isEqualTo(lastSequence);
        assertThat(requestCount).isLessThanOrEqualTo(maxRequestCount);
    }

    @Test
    void listsOnlyARange() throws IOException {
        assertThat(createListing(5000, 9_000_000).listRange(1, 7500).keySet())
                .hasSize(2501)
                .startsWith(1L, 5000L)
                .endsWith(7499L);
        assertThat(requestCount).isEqualTo(2);
    }

    private LogListing createListing(long firstSequence, long lastSequence) {
        return new LogListing((ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    assertThat(method.getName()).isEqualTo("listObjectsAfter");
                    requestCount++;
                    long after = Long.parseLong("0" + arguments[1]);
                    SortedMap<String, Long> page = new TreeMap<>();
                    LongStream.concat(
                                    LongStream.of(1).filter(sequence -> sequence > after),
                                    LongStream.rangeClosed(Math.max(firstSequence, after + 1), lastSequence))
                            .limit((int) arguments[2])
                            .forEach(sequence -> page.put(String.format(Locale.ROOT, "%016d", sequence), 1L));
                    return page;
                }));
    }
}
