package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.storage.checkpoint.Manifest.WindowSegment;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The window segments in a store's {@code directory}. Each holds the window inputs of one checkpoint, until they have all expired. */
record WindowFiles(Path directory) {
    /** Writes the inputs of {@code cut} as the segment {@code sequence}, and returns the segments that have not expired. */
    List<WindowSegment> writeSegment(
            List<WindowSegment> previous, long sequence, CheckpointCut cut, SpareFiles spareFiles, Pacer pacer)
            throws IOException {
        List<WindowSegment> segments = new ArrayList<>(previous);
        segments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        if (!cut.windowChunks().isEmpty() && cut.logTime() < cut.windowExpiryTime()) {
            Path file = directory.resolve(WindowSegment.formatFileName(sequence));
            Files.deleteIfExists(file);
            spareFiles.supplyFile(
                    file, previous.isEmpty() ? 0 : previous.getLast().byteCount());
            ChunkFile.overwriteChunks(file, cut.windowChunks(), pacer);
            segments.add(new WindowSegment(sequence, cut.windowExpiryTime(), Files.size(file)));
        }
        return segments;
    }

    void replayChunks(List<WindowSegment> segments, Consumer<byte[]> consumer) throws IOException {
        for (WindowSegment segment : segments) {
            ChunkFile.readChunks(directory.resolve(segment.getFileName()), consumer);
        }
    }
}
