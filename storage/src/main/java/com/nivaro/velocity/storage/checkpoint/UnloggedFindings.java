package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the audits of a replica have found, until the partition's log has it. A file keeps it, because a copy can replace the only store
 * with the evidence. Thread-safe, but one thread at a time calls the methods that write.
 */
final class UnloggedFindings {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnloggedFindings.class);

    private final Path path;
    private final Pacer pacer;
    private final Set<String> findings = new CopyOnWriteArraySet<>();
    private List<String> storedFindings;

    UnloggedFindings(Path path, Pacer pacer) throws IOException {
        this.path = path;
        this.pacer = pacer;
        if (Files.exists(path)) {
            var content = new ByteWriter();
            try {
                ChunkFile.readChunks(path, content::writeBytes);
                findings.addAll(new ByteReader(content.toByteArray()).readList(ByteReader::readString));
            } catch (DamagedStoreException damage) {
                LOGGER.error("Cannot read the findings of an earlier start: {}", damage.getMessage());
                findings.add("findings of an earlier start that only the log of a node has");
            }
        }
        storedFindings = List.copyOf(findings);
    }

    /** Does not block. */
    @Nullable
    String findFirst() {
        return findings.isEmpty() ? null : findings.stream().findFirst().orElse(null);
    }

    void addFinding(String finding) throws IOException {
        findings.add(finding);
        storeChanges();
    }

    /** Does not block. A restart before {@link #storeChanges} reports it again, which has no effect. */
    void removeFinding(String finding) {
        findings.remove(finding);
    }

    void storeChanges() throws IOException {
        List<String> current = List.copyOf(findings);
        if (current.equals(storedFindings)) {
            return;
        }
        if (current.isEmpty()) {
            Files.deleteIfExists(path);
        } else {
            Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
            byte[] content = new ByteWriter()
                    .writeList(current, (finding, out) -> out.writeString(finding))
                    .toByteArray();
            ChunkFile.writeChunks(temporaryPath, List.of(content), pacer);
            Directories.renameDurably(temporaryPath, path);
        }
        storedFindings = current;
    }
}
