package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.aggregate.WindowPart;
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

/** The window segments in a store's {@code directory}. Each holds one {@link WindowPart} of a checkpoint, until they have all expired. */
record WindowFiles(Path directory) {
    /** Writes the parts of {@code cut} as segments from {@code firstSequence} on, and returns the segments that have not expired. */
    List<WindowSegment> writeSegments(
            List<WindowSegment> previous, long firstSequence, CheckpointCut cut, SpareFiles spareFiles, Pacer pacer)
            throws IOException {
        List<WindowPart> parts = cut.windowParts().stream()
                .filter(part -> !part.chunks().isEmpty() && cut.logTime() < part.expiryTime())
                .toList();
        List<WindowSegment> segments = new ArrayList<>(previous);
        long sequence = firstSequence;
        for (WindowPart part : parts) {
            Path file = directory.resolve(WindowSegment.formatFileName(sequence));
            Files.deleteIfExists(file);
            // The previous checkpoint has probably had the same parts.
            int previousIndex = segments.size() - parts.size();
            spareFiles.supplyFile(
                    file, previousIndex < 0 ? 0 : segments.get(previousIndex).byteCount());
            ChunkFile.overwriteChunks(file, part.chunks(), pacer);
            segments.add(new WindowSegment(sequence++, part.expiryTime(), Files.size(file)));
        }
        segments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        return segments;
    }

    void replayChunks(List<WindowSegment> segments, Consumer<byte[]> consumer) throws IOException {
        for (WindowSegment segment : segments) {
            ChunkFile.readChunks(directory.resolve(segment.getFileName()), consumer);
        }
    }
}
