package com.nivaro.velocity.storage.checkpoint;

import static com.nivaro.velocity.fuzz.Inputs.encodeBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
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
                        new ByteWriter()
                                .writeList(files, (file, out) -> new CheckpointSnapshot.Offer(file, 0).writeTo(out)),
                        new ByteWriter().writeLong(1),
                        encodeBytes(1, 2, 3)),
                Inputs.joinMessages(
                        encodeBytes(CheckpointSender.VERSION, 1), encodeBytes(1), encodeBytes(0), encodeBytes(1)));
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
        Files.write(outgoing.resolve("manifest"), new byte[3]);
        try {
            new CheckpointReceiver(directory.resolve("incoming"))
                    .receiveSnapshot(
                            new ByteArrayInputStream(encoded.toByteArray()),
                            OutputStream.nullOutputStream(),
                            0,
                            0,
                            null,
                            pacer,
                            _ -> {});
        } catch (IOException refusal) {
            assertThat(refusal).isNotInstanceOf(DamagedStoreException.class);
        }
        assertThat(directory.toFile().list()).isSubsetOf("incoming", "outgoing");
        try {
            new CheckpointSender(Directories::deleteRecursively)
                    .sendSnapshot(
                            new ByteArrayInputStream(encoded.toByteArray()),
                            OutputStream.nullOutputStream(),
                            pacer,
                            _ -> new CheckpointSnapshot(
                                    outgoing, 1, List.of(new TransferFile("manifest", 3)), Map.of(), Set.of()));
        } catch (IOException refusal) {
            assertThat(refusal).isNotInstanceOf(DamagedStoreException.class);
        }
    }
}
