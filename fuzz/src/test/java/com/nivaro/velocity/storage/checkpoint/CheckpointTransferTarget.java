package com.nivaro.velocity.storage.checkpoint;

import static com.nivaro.velocity.fuzz.Inputs.encodeBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Feeds both ends of a transfer with messages that have valid checksums. Each may fail only with an IOException. */
public final class CheckpointTransferTarget implements FuzzTarget {
    private final Path directory;
    private final Pacer pacer = new Pacer(Long.MAX_VALUE);

    public CheckpointTransferTarget(Path directory) {
        this.directory = directory.resolve("transfer");
    }

    @Override
    public List<byte[]> createSeeds() {
        List<TransferFile> files = List.of(new TransferFile("manifest", 3), new TransferFile("segment-1-0", 0));
        return List.of(
                Inputs.joinMessages(
                        new ByteWriter().writeList(files, (file, out) -> new Offer(file, 0).writeTo(out)),
                        new ByteWriter().writeLong(1),
                        encodeBytes(1, 2, 3)),
                Inputs.joinMessages(
                        encodeBytes(TransferRequest.FILES_VERSION, 1), encodeBytes(1), encodeBytes(0), encodeBytes(1)));
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        TransferStream stream = new TransferStream(InputStream.nullInputStream(), encoded);
        for (byte[] message : Inputs.splitMessages(input)) {
            stream.sendMessage(message);
        }
        Directories.deleteRecursively(directory);
        Path outgoing = Files.createDirectories(directory.resolve("outgoing"));
        Manifest.createEmpty(0, HistoryState.createEmpty(1, 1, new SplittableRandom(1)))
                .writeTo(outgoing, pacer);
        try (var storage = new CheckpointStorage(directory.resolve("state"), CheckpointOptions.createUnpaced(1))) {
            storage.openPartition(0)
                    .getTransfers()
                    .receiveCheckpoint(
                            new ByteArrayInputStream(encoded.toByteArray()),
                            OutputStream.nullOutputStream(),
                            ReceiveOptions.createForFiles(0),
                            pacer);
        } catch (IOException refusal) {
            assertThat(refusal).isNotInstanceOf(DamagedStoreException.class);
        }
        assertThat(directory.toFile().list()).isSubsetOf("state", "outgoing");
        assertThat(directory.resolve("state/partition-0").toFile().list())
                .isSubsetOf("manifest", "store-1", "incoming");
        try {
            new CheckpointSender(0, new PartitionPaths(directory), _ -> true, _ -> true, Directories::deleteRecursively)
                    .sendSnapshot(
                            new ByteArrayInputStream(encoded.toByteArray()),
                            OutputStream.nullOutputStream(),
                            pacer,
                            _ -> new CheckpointSnapshot(
                                    outgoing, 1, 1, List.of(new TransferFile("manifest", 3)), Map.of(), Set.of()));
        } catch (IOException refusal) {
            assertThat(refusal).isNotInstanceOf(DamagedStoreException.class);
        }
    }
}
