package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.StoreOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.archive.ArchiveEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity backup unfollow}. */
@Command(name = "unfollow", description = "End the cluster's archive in TARGET, which stays restorable.")
final class UnfollowCommand extends ClientCommand {
    @Mixin
    private StoreOptions store = new StoreOptions();

    @Option(
            names = "--force",
            description =
                    "Instead of TARGET, if the archive is lost or fenced. Delete it, or restore it only with --no-fence.")
    private boolean isForced;

    @Parameters(paramLabel = "TARGET", arity = "0..1", converter = StoreOptions.LocationConverter.class)
    private @Nullable String target;

    @Override
    protected Output sendRequests(VelocityClient client) {
        if (isForced == (target != null)) {
            throw new IllegalArgumentException("give either TARGET or --force");
        }
        try {
            ArchiveEnd.endArchive(client, target == null ? null : store.openStore(target));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return new Output("{\"status\":\"ended\"}");
    }
}
