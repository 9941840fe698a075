package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.change.Retentions;
import com.nivaro.velocity.processor.change.RollbackText;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code velocity schema rollback}. */
@Command(
        name = "rollback",
        description = "Cancel the pending version, or return to the one that served before, with a backfill.")
final class SchemaRollbackCommand extends SchemaChangeCommand {
    private static final String VERSION_OPTION = "--schema-version";

    @Option(names = VERSION_OPTION, paramLabel = "N", description = "Return to this version instead.")
    private @Nullable Long version;

    @Override
    protected Output sendRequests(VelocityClient client) {
        SchemaState state = SchemaState.readState(client);
        Schema latest = state.latest();
        if (version == null && latest.isRollback()) {
            // A retry after a lost answer cannot be told from a second rollback.
            throw new IllegalArgumentException(
                    "schema version %s is itself a rollback, so nothing was changed; to wait for it, give %s %1$s, and to leave it, name %s"
                            .formatted(
                                    latest.getVersion(),
                                    VERSION_OPTION,
                                    latest.getRollbackVersion() == 0
                                            ? "another version"
                                            : "another version, such as " + latest.getRollbackVersion()));
        }
        if (version == null && latest.getRollbackVersion() == 0) {
            throw new IllegalArgumentException(
                    "there is nothing to roll back: no version with other declarations is recorded; name one with "
                            + VERSION_OPTION);
        }
        long targetVersion = Objects.requireNonNullElse(version, latest.getRollbackVersion());
        String earlierText = RollbackText.createText(
                state.getText(targetVersion, VERSION_OPTION),
                otherVersion -> otherVersion == latest.getVersion()
                        ? state.getText(otherVersion, VERSION_OPTION)
                        : state.sources().get((int) otherVersion - 1).text(),
                latest);
        String text = listAllowedRisks().contains(SchemaRisk.EVENT_LOSS)
                ? earlierText
                : Retentions.keepLongerRetentions(earlierText, latest);
        if (!text.equals(earlierText)) {
            System.err.printf(
                    Locale.ROOT,
                    "schema version %s has a shorter retention, so the present one is kept; %s restores it and deletes events%n",
                    targetVersion,
                    SchemaRisk.EVENT_LOSS.getOptionName());
        }
        if (version == null
                && !latest.isPending()
                && latest.parseSuccessor(new SchemaSource(text, false), "rollback")
                                .getFingerprint()
                        == latest.getFingerprint()) {
            System.err.printf(
                    Locale.ROOT,
                    "schema version %s has the present declarations; to go further back, name a version with %s%n",
                    targetVersion,
                    VERSION_OPTION);
        }
        String namePrefix = version == null ? MetadataCommand.ApplySchema.ROLLBACK_NAME_PREFIX : "schema version ";
        return changeSchema(client, state, new SchemaSource(text, true), namePrefix + targetVersion, isJson());
    }
}
