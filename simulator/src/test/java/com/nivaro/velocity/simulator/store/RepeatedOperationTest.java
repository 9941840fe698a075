package com.nivaro.velocity.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.filesystem.FileFault;
import com.nivaro.velocity.simulator.filesystem.SimulatedFileSystem;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An operation fails at each of its system calls in turn. What its repetition acknowledges must survive a power loss. */
class RepeatedOperationTest {
    private static final CheckpointOptions OPTIONS = CheckpointOptions.createUnpaced(1);
    private static final int ROUND_COUNT = 5;

    private final SplittableRandom random = new SplittableRandom(1);
    private final CheckpointLog log = new CheckpointLog(random.split());

    private interface FaultyAction {
        void runAction(SimulatedFileSystem fileSystem) throws IOException;
    }

    @Test
    void keepsAPartitionWhoseCreationWasKilled() throws IOException {
        failEachOperation(FileFault.CRASH, fileSystem -> openStore(fileSystem).close(), fileSystem -> {
            try (SimulatedStore opened = openStore(fileSystem)) {
                log.writeCheckpoint(opened.store(), 1);
            }
        });
    }

    @Test
    void doesNotResumeATransferFromAFileWhoseFsyncHasFailed() throws IOException {
        try (SimulatedStore source = openStore(new SimulatedFileSystem(random.split()))) {
            log.writeCheckpoint(source.store(), 1);
            FaultyAction transfer = fileSystem -> {
                try (SimulatedStore opened = openStore(fileSystem)) {
                    opened.receiveCheckpoint(source, ReceiveOptions.createForFiles(0), Long.MAX_VALUE);
                }
            };
            failEachOperation(FileFault.NO_SPACE, transfer, transfer);
        }
    }

    private void failEachOperation(FileFault fault, FaultyAction attempt, FaultyAction repetition) throws IOException {
        for (int skippedCount = 0, completedCount = 0; completedCount < ROUND_COUNT; skippedCount++) {
            var fileSystem = new SimulatedFileSystem(random.split());
            fileSystem.scheduleFault(fault, skippedCount, 1);
            try {
                attempt.runAction(fileSystem);
            } catch (IOException failure) {
                assertThat(fileSystem.getFailureCount()).as("%s", failure).isPositive();
            }
            if (fileSystem.getFailureCount() == 0) {
                completedCount++;
                skippedCount = -1;
                continue;
            }
            fileSystem.restartProcess();
            repetition.runAction(fileSystem);
            fileSystem.losePower();
            try (SimulatedStore opened = openStore(fileSystem)) {
                assertThat(CheckpointLog.getIndex(opened.store())).isEqualTo(1);
                opened.store().getVerifier().verifyChecksums();
            }
        }
    }

    private SimulatedStore openStore(SimulatedFileSystem fileSystem) throws IOException {
        return SimulatedStore.openStore(fileSystem, OPTIONS, 0, random);
    }
}
