package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The tombstones in some files of one cluster, and the schema that names their streams. Thread-safe. */
final class RecordedErasures {
    /** A tombstone in the state or the log of {@code partition}. */
    record Entry(int partition, Tombstone tombstone) {}

    private final String description;
    private final BackupCatalog catalog;
    private final BackupSettings settings;
    private final Set<Entry> entries = ConcurrentHashMap.newKeySet();
    private final Set<SchemaSource> laterSchemas = ConcurrentHashMap.newKeySet();

    /** {@code description} names the files in a message, and {@code catalog} is one of their cluster. */
    RecordedErasures(String description, BackupCatalog catalog) {
        this.description = description;
        this.catalog = catalog;
        settings = BackupSettings.decode(catalog.settings());
    }

    BackupEntries.ErasureVisitor createVisitor(int partition) {
        return new BackupEntries.ErasureVisitor() {
            @Override
            public void visitErasure(Tombstone tombstone) {
                entries.add(new Entry(partition, tombstone));
            }

            @Override
            public void visitSchema(SchemaSource source) {
                // A cluster that stores no compiled schemas cannot erase.
                if (source.isCompiled()) {
                    laterSchemas.add(source);
                }
            }
        };
    }

    String getDescription() {
        return description;
    }

    int getPartitionCount() {
        return catalog.getPartitionCount();
    }

    long getSecretFingerprint() {
        return settings.secretFingerprint();
    }

    Set<Entry> getEntries() {
        return entries;
    }

    /** No version of a schema removes a stream, so the longest list contains the others. */
    List<StreamDefinition> listStreams() {
        Schema schema = Schema.parseHistory(settings.schemas());
        List<StreamDefinition> streams = schema.getStreams();
        for (SchemaSource source : laterSchemas) {
            List<StreamDefinition> later = schema.resolveSuccessor(source).getStreams();
            streams = later.size() > streams.size() ? later : streams;
        }
        return streams;
    }
}
