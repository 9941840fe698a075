package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * A prototype in which one replica builds the segments and the index, and sends the new bytes of its files to another one
 * over TCP. It prints the thread CPU time of each stage, and compares lookups in both stores.
 *
 * <p>Arguments: an empty directory, and a file of records of {@code SegmentBenchmark}.
 */
final class SharedHistoryBenchmark {
    private static final int CHECKPOINT_EVENTS = 250_000;
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int SAMPLE_INTERVAL = 4096;

    private interface Stage {
        void run() throws IOException;
    }

    private final Pacer pacer = new Pacer(Long.MAX_VALUE);
    private final ByteBuffer buffer =
            Arena.global().allocate(CHUNK_BYTES, DirectFiles.BLOCK_BYTES).asByteBuffer();
    private final Map<String, Long> nanosByStage = new TreeMap<>();
    private final Map<String, Long> sentLengths = new HashMap<>();
    private final List<byte[]> sampledKeys = new ArrayList<>();
    private final Path builderDirectory;
    private final Path receiverDirectory;
    private final SocketChannel sender;
    private final SocketChannel receiver;
    private long sentBytes;

    private SharedHistoryBenchmark(Path directory, ServerSocketChannel server) throws IOException {
        builderDirectory = Files.createDirectory(directory.resolve("builder"));
        receiverDirectory = Files.createDirectory(directory.resolve("receiver"));
        sender = SocketChannel.open(server.getLocalAddress());
        sender.configureBlocking(false);
        receiver = server.accept();
    }

    public static void main(String[] arguments) throws IOException {
        List<byte[]> checkpoints = new ArrayList<>();
        ChunkFile.readChunks(Path.of(arguments[1]), checkpoints::add);
        try (var server = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            new SharedHistoryBenchmark(Path.of(arguments[0]), server).measureStages(checkpoints);
        }
    }

    private void measureStages(List<byte[]> checkpoints) throws IOException {
        try (var resources = new HistoryResources(
                        HistoryOptions.createDefault(Long.MAX_VALUE), pacer, pacer, new Random(1));
                var builder = new HistoryStore(builderDirectory, resources.createEmptyState(12), resources)) {
            int warmUpCount = checkpoints.size() / 4;
            for (int index = 0; index < checkpoints.size(); index++) {
                if (index == warmUpCount) {
                    nanosByStage.clear();
                    sentBytes = 0;
                }
                byte[] records = checkpoints.get(index);
                NativeMemory.refillReserve(64L << 20);
                measureStage(
                        "builder: append",
                        () -> builder.appendKeyState(appender -> addRecords(records, appender), _ -> {}));
                sendFiles(builder.getState());
                measureStage("builder: merge", () -> mergeRuns(builder));
                sendFiles(builder.getState());
                Directories.deleteChildrenExcept(builderDirectory, builder.listFilesInUse());
                Directories.deleteChildrenExcept(receiverDirectory, builder.listFilesInUse());
            }
            long eventCount = (long) (checkpoints.size() - warmUpCount) * CHECKPOINT_EVENTS;
            nanosByStage.forEach((stage, nanos) -> System.out.println(stage + " " + nanos / eventCount + " ns"));
            System.out.println("sent " + sentBytes / eventCount + " B per event");
            try (var copy = new HistoryStore(receiverDirectory, builder.getState(), resources)) {
                measureStage("load", copy::loadDictionaries);
                System.out.println("loading the dictionaries "
                        + Objects.requireNonNull(nanosByStage.get("load")) / 1_000_000 + " ms");
                List<?> values = copy.readRecords(sampledKeys);
                if (values.contains(null)
                        || !Arrays.deepEquals(
                                values.toArray(),
                                builder.readRecords(sampledKeys).toArray())) {
                    throw new IllegalStateException("the receiver's records differ from the builder's");
                }
            }
        }
    }

    private void addRecords(byte[] records, SegmentAppender appender) throws IOException {
        for (int offset = 0, index = 0; offset < records.length; index++) {
            int keyLength = LittleEndian.getInt(records, offset);
            int valueLength = LittleEndian.getInt(records, offset + Integer.BYTES);
            offset += 2 * Integer.BYTES;
            appender.addRecord(records, offset, keyLength, records, offset + keyLength, valueLength);
            if (index % SAMPLE_INTERVAL == 0) {
                sampledKeys.add(Arrays.copyOfRange(records, offset, offset + keyLength));
            }
            offset += keyLength + valueLength;
        }
    }

    private static void mergeRuns(HistoryStore store) throws IOException {
        for (HistoryUpdate update; (update = store.prepareMaintenance()) != null; update.close()) {
            update.applyUpdate(_ -> {});
        }
    }

    private void sendFiles(HistoryState state) throws IOException {
        for (Map.Entry<String, Long> file : state.listFiles().entrySet()) {
            long startOffset = sentLengths.getOrDefault(file.getKey(), 0L);
            if (startOffset < file.getValue()) {
                sendRange(file.getKey(), startOffset, file.getValue());
                sentLengths.put(file.getKey(), file.getValue());
            }
        }
    }

    private void sendRange(String name, long startOffset, long endOffset) throws IOException {
        Path targetPath = receiverDirectory.resolve(name);
        if (startOffset == 0) {
            Files.createFile(targetPath);
        }
        try (FileChannel source = DirectFiles.openDirect(builderDirectory.resolve(name), StandardOpenOption.READ);
                FileChannel target = DirectFiles.openDirect(targetPath, StandardOpenOption.WRITE)) {
            for (long offset = startOffset; offset < endOffset; offset += CHUNK_BYTES) {
                sendChunk(source, target, offset, DirectFiles.roundUpToBlock((int)
                        Math.min(CHUNK_BYTES, endOffset - offset)));
            }
            measureStage("receiver: write", () -> {
                target.truncate(endOffset);
                target.force(false);
            });
        }
        sentBytes += endOffset - startOffset;
    }

    private void sendChunk(FileChannel source, FileChannel target, long offset, int length) throws IOException {
        measureStage("builder: read", () -> source.read(buffer.clear().limit(length), offset));
        // The receiver overwrites only bytes that have been sent.
        ByteBuffer outgoing = buffer.clear().limit(length).slice();
        while (buffer.hasRemaining()) {
            measureStage("builder: send", () -> sender.write(outgoing));
            measureStage("receiver: receive", () -> receiver.read(buffer));
        }
        measureStage("receiver: write", () -> {
            new CRC32C().update(buffer.flip());
            DirectFiles.writeFully(target, buffer.flip(), offset);
        });
    }

    private void measureStage(String name, Stage stage) throws IOException {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        stage.run();
        nanosByStage.merge(name, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos, Long::sum);
    }
}
