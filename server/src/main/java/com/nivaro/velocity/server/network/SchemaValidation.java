package com.nivaro.velocity.server.network;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SchemaException;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.config.SecurityConfig;

/** Checks a schema before the metadata group records it. Every node must be able to compile what is recorded. */
final class SchemaValidation {
    private SchemaValidation() {}

    /**
     * Throws {@link VelocityException} unless {@code command} may follow its base version. Versions never change, and the
     * leader accepts the command only while its base is the latest, so any node can make this check.
     */
    static void requireValidSchema(MetadataCommand.ApplySchema command, Schema latest, SecurityConfig security) {
        if (command.baseVersion() < 1 || command.baseVersion() > latest.getVersion()) {
            throw new VelocityException(
                    command.baseVersion() < 1 ? ErrorCode.INVALID_INPUT : ErrorCode.POSITION_NOT_REACHED,
                    "baseVersion=%d is outside 1 to %d".formatted(command.baseVersion(), latest.getVersion()));
        }
        Schema next;
        try {
            next = latest.listVersions()
                    .get(command.baseVersion() - 1)
                    .parseSuccessor(command.source(), command.sourceName());
        } catch (SchemaException mistake) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, String.valueOf(mistake.getMessage()));
        }
        if (next.getDescriptor().hasSensitiveField() && security.secret() == null) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    command.sourceName() + ": sensitive: true needs a cluster that was created with secret_file");
        }
    }
}
