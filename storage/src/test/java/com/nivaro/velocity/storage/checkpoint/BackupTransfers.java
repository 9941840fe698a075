package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupReceiver;
import com.nivaro.velocity.storage.backup.BackupSnapshot;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Takes a backup of one partition through pipes. */
final class BackupTransfers {
    private BackupTransfers() {}

    static BackupCatalog copySnapshot(BackupSnapshot snapshot, BackupTarget target, long sequence, Instant cutTime)
            throws IOException {
        Pipe files = Pipe.open();
        Pipe requests = Pipe.open();
        try (var _ = target.lockTarget();
                ExecutorService sender = Executors.newSingleThreadExecutor();
                var filesInput = Channels.newInputStream(files.source());
                var requestsOutput = Channels.newOutputStream(requests.sink())) {
            var _ = sender.submit(() -> {
                try (var input = Channels.newInputStream(requests.source());
                        var output = Channels.newOutputStream(files.sink())) {
                    snapshot.sendFiles(input, output, new byte[0]);
                    return true;
                }
            });
            BackupReceiver.Result result =
                    new BackupReceiver(target, 1L << 40).receivePartition(0, filesInput, requestsOutput);
            var catalog = new BackupCatalog(new UUID(1, 2), sequence, cutTime, new byte[0], List.of(result.files()));
            target.commitBackup(catalog);
            return catalog;
        } finally {
            snapshot.deleteFiles();
        }
    }
}
