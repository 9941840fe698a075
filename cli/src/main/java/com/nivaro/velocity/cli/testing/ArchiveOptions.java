package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.faults.ArchiveBenchmark;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code benchmarks/run} for the continuous archive. */
final class ArchiveOptions {
    @Option(
            names = "--archive",
            paramLabel = "'TARGET OPTIONS'",
            description = "Run `velocity backup --follow` with these arguments.")
    private @Nullable String storeArguments;

    @Option(
            names = "--destroy-all",
            description = "With --archive: destroy all nodes just before the traffic ends, then restore and audit.")
    private boolean destroysAll;

    boolean destroysAll() {
        if (destroysAll && storeArguments == null) {
            throw new IllegalArgumentException("--destroy-all needs --archive");
        }
        return destroysAll;
    }

    /** Returns null without {@code --archive}. */
    @Nullable
    ArchiveBenchmark startArchive(LocalCluster cluster) throws IOException {
        return storeArguments == null
                ? null
                : new ArchiveBenchmark(cluster, List.of(storeArguments.strip().split(" +")));
    }
}
