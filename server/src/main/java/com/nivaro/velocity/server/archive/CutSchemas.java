package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's schemas, for the cuts. Accepted data loss can take a revision, and its number is then used again, so a
 * higher or equal revision does not show that a copy of them is current.
 */
final class CutSchemas {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final long NO_REVISION = -1;

    private final VelocityClient client;
    private final BackupTarget target;
    private List<SchemaSource> schemas = List.of();
    private long revision;

    /** The highest that a partition had applied when {@link #schemas} were last required. */
    private long appliedRevision = NO_REVISION;

    private @Nullable CompletableFuture<MetadataState> refresh;
    private long nextRefreshNanos;
    private @Nullable Base knownBase;
    private List<SchemaSource> baseSchemas = List.of();

    CutSchemas(VelocityClient client, BackupTarget target) {
        this.client = client;
        this.target = target;
    }

    long getRevision() {
        return revision;
    }

    /** Makes the next {@link #refreshSchemas} wait for the metadata. */
    void invalidateSchemas() {
        appliedRevision = NO_REVISION;
    }

    /** Waits for the metadata only if {@code requiredRevision}, the highest that a partition has applied, has changed. */
    void refreshSchemas(long requiredRevision) {
        if (requiredRevision != appliedRevision) {
            refresh = null;
            try {
                if (!tryAdoptSchemas(client.getMetadataAsync().join(), requiredRevision)) {
                    throw new VelocityException(
                            ErrorCode.POSITION_NOT_REACHED, "the metadata lacks schema revision=" + requiredRevision);
                }
            } catch (CompletionException failure) {
                throw failure.getCause() instanceof VelocityException refusal ? refusal : failure;
            }
            appliedRevision = requiredRevision;
        } else if (refresh == null && MonotonicClock.nanoTime() >= nextRefreshNanos) {
            nextRefreshNanos = MonotonicClock.nanoTime() + REFRESH_INTERVAL.toNanos();
            refresh = client.getMetadataAsync();
        } else if (refresh != null && refresh.isDone()) {
            if (!refresh.isCompletedExceptionally()) {
                var _ = tryAdoptSchemas(refresh.join(), requiredRevision);
            }
            refresh = null;
        }
    }

    /** Returns an empty list if they are those of {@code base}. */
    List<SchemaSource> listForCut(Base base) {
        if (!base.equals(knownBase)) {
            try {
                baseSchemas = BackupSettings.decode(
                                target.readCatalog(base.id()).settings())
                        .schemas();
            } catch (IOException _) {
                // The cuts of this base then have their own.
                baseSchemas = List.of();
            }
            knownBase = base;
        }
        return schemas.equals(baseSchemas) ? List.of() : schemas;
    }

    private boolean tryAdoptSchemas(MetadataState metadata, long requiredRevision) {
        long newRevision = metadata.schemas().equals(schemas)
                ? revision
                : Schema.parseHistory(metadata.schemas()).getRevision();
        if (newRevision >= requiredRevision) {
            schemas = metadata.schemas();
            revision = newRevision;
        }
        return newRevision >= requiredRevision;
    }
}
