package com.nivaro.velocity.server.config;

import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.schema.OutdatedTimeZones;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The schema file of a node's configuration. Only a new cluster takes its schema from it. */
public final class ConfiguredSchema {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConfiguredSchema.class);

    private ConfiguredSchema() {}

    /**
     * Like {@link Schema#parse}, but a mistake that release 0.1.0 accepted is only listed in {@link Schema#getDefects},
     * so that an existing cluster starts with the file that it has.
     */
    public static Schema parseSchema(String text, String sourceName) {
        try {
            return Schema.parse(text, sourceName);
        } catch (SchemaException mistake) {
            try {
                return Schema.parseHistory(List.of(new SchemaSource(text, false)));
            } catch (SchemaException _) {
                throw mistake;
            }
        }
    }

    /** Logs what an operator should know about the cluster's {@code stored} schema when a node starts. */
    public static void logDifferences(Schema stored, NodeConfig config) {
        if (stored.getFingerprint() != config.schema().getFingerprint()) {
            LOGGER.warn(
                    "node {} uses version {} of the cluster's stored schema, not the different file in its configuration;"
                            + " `velocity schema show` prints it, and `velocity schema apply` changes it",
                    config.nodeId(),
                    stored.getVersion());
        }
        stored.getDefects().forEach(defect -> LOGGER.warn("the cluster's schema has a mistake in {}", defect));
        List<String> zoneNames = OutdatedTimeZones.listZoneNames(stored.getDeclaredStreams());
        if (!zoneNames.isEmpty()) {
            LOGGER.warn(
                    "node {} uses the schema's rules for the time zones {}, and its JDK has other rules; to adopt those,"
                            + " update the JDK on all nodes and run `velocity schema apply` with the same file",
                    config.nodeId(),
                    zoneNames);
        }
    }
}
