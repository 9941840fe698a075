package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;

/** Rows by their log time, and then by their number. It keeps them in sorted runs on disk, so memory does not grow with them. */
final class SortedRows extends RowSource {
    private static final long MAX_RUN_BYTES = 256L << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final Comparator<Entry> ORDER =
            Comparator.comparingLong(Entry::logTime).thenComparingLong(Entry::number);

    /** An encoded row. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Entry(long logTime, long number, byte[] content) {
        static Entry encodeRow(InputRow row) {
            return new Entry(
                    row.logTime, row.number, row.write(new ByteWriter(256)).toByteArray());
        }
    }

    private static final class Run implements Closeable {
        final DataInputStream input;
        Entry current = new Entry(0, 0, new byte[0]);

        Run(Path file) throws IOException {
            input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
        }

        boolean moveToNext() throws IOException {
            int length = input.readInt();
            if (length > 0) {
                current = new Entry(input.readLong(), input.readLong(), new byte[length]);
                input.readFully(current.content);
            }
            return length > 0;
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }

    private final Path directory;
    private final String rowNoun;
    private final long maxRunBytes = Long.getLong("velocity.replayRunBytes", MAX_RUN_BYTES);
    private final List<Path> runFiles = new ArrayList<>();
    private final List<Entry> openRun = new ArrayList<>();
    private long openBytes;

    SortedRows(Path directory, String rowNoun) throws IOException {
        this.directory = PrivateFiles.createDirectories(directory);
        this.rowNoun = rowNoun;
    }

    void addEntry(Entry entry) throws IOException {
        openRun.add(entry);
        openBytes += entry.content.length + ENTRY_OVERHEAD_BYTES;
        if (openBytes >= maxRunBytes) {
            writeRun();
        }
    }

    @Override
    String getRowNoun() {
        return rowNoun;
    }

    @Override
    void readRows(Consumer<LazyRow> consumer) throws IOException {
        writeRun();
        List<Run> runs = new ArrayList<>();
        try {
            var queue = new PriorityQueue<Run>(Comparator.comparing(run -> run.current, ORDER));
            for (Path file : runFiles) {
                runs.add(new Run(file));
                if (runs.getLast().moveToNext()) {
                    queue.add(runs.getLast());
                }
            }
            while (!queue.isEmpty()) {
                Run run = queue.remove();
                byte[] content = run.current.content;
                consumer.accept(
                        new LazyRow(run.current.number, content.length, () -> InputRow.read(new ByteReader(content))));
                if (run.moveToNext()) {
                    queue.add(run);
                }
            }
        } finally {
            IOUtils.close(runs.toArray(Closeable[]::new));
        }
    }

    private void writeRun() throws IOException {
        openRun.sort(ORDER);
        runFiles.add(directory.resolve("run-" + runFiles.size()));
        try (var output = new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(runFiles.getLast()), BUFFER_BYTES))) {
            for (Entry entry : openRun) {
                output.writeInt(entry.content.length);
                output.writeLong(entry.logTime);
                output.writeLong(entry.number);
                output.write(entry.content);
            }
            output.writeInt(0);
        }
        openRun.clear();
        openBytes = 0;
    }
}
