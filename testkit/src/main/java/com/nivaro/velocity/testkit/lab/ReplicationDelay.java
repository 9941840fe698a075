package com.nivaro.velocity.testkit.lab;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** The extra delay of one zone's inbound replication: a word in a mapped file, which any process can set. */
final class ReplicationDelay {
    private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();
    private static final int ZONE_BITS = 2;

    private final MemorySegment mapping;

    ReplicationDelay(Path file) {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, Arena.ofAuto());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void setDelay(int zoneNumber, Duration delay) {
        WORD.setVolatile(mapping, 0L, delay.toNanos() << ZONE_BITS | zoneNumber);
    }

    long getDelayNanos(int zoneNumber) {
        long word = (long) WORD.getVolatile(mapping, 0L);
        return (word & ((1 << ZONE_BITS) - 1)) == zoneNumber ? word >>> ZONE_BITS : 0;
    }
}
