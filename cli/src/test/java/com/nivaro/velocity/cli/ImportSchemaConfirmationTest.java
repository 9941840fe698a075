package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row can be newer than the schema that {@code import} confirmed at its start. */
@Tag("extended")
final class ImportSchemaConfirmationTest {
    private static final List<Integer> MAJORITY_NODE_IDS = List.of(2, 3);

    @Test
    void convertsNoRowUntilAMajorityHasConfirmedTheSchemaAfterItsRead(@TempDir Path directory) {
        LocalCluster cluster = new LocalCluster(directory);
        AtomicBoolean hasLostMajority = new AtomicBoolean();
        AtomicBoolean hasWaited = new AtomicBoolean();
        InputStream originalInput = System.in;
        PrintStream originalError = System.err;
        try {
            runCommand("cluster start --shards 1 --partitions 3", directory).getOutput();
            System.setIn(new ByteArrayInputStream("id,card,merchant,amount\ne1,c1,first,5\n".getBytes(UTF_8)) {
                @Override
                public synchronized int read(byte[] buffer, int offset, int length) {
                    if (!hasLostMajority.getAndSet(true)) {
                        MAJORITY_NODE_IDS.forEach(cluster::killNode);
                    }
                    return super.read(buffer, offset, length);
                }
            });
            System.setErr(new PrintStream(OutputStream.nullOutputStream(), true, UTF_8) {
                @Override
                public void println(@Nullable String line) {
                    if (hasLostMajority.get()
                            && String.valueOf(line).startsWith("retrying after no_quorum")
                            && !hasWaited.getAndSet(true)) {
                        MAJORITY_NODE_IDS.forEach(cluster::startNode);
                    }
                }
            });

            // A dry run appends nothing, so only the confirmation needs a majority.
            String output =
                    runCommand("import transactions - --dry-run", directory).getOutput();

            assertThat(hasWaited).as("the import has waited for a majority").isTrue();
            assertThat(output).contains("\"merchant\":\"first\"");
        } finally {
            System.setIn(originalInput);
            System.setErr(originalError);
            cluster.deleteCluster();
        }
    }
}
