package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;

/** Connects a test to the sending end of a store. */
final class TransferPipe {
    static final ReceiveOptions ONE_LOG = new ReceiveOptions(0, (_, _) -> true, true);
    private static final Pacer UNLIMITED = new Pacer(Long.MAX_VALUE);

    private TransferPipe() {}

    interface Receiver<T> {
        T receiveFrom(InputStream input, OutputStream output) throws IOException;
    }

    static void copyFiles(StoreFixture sender, StoreFixture receiver) throws Exception {
        transferCheckpoint(sender, receiver, ReceiveOptions.createForFiles(0));
    }

    /** Asserts that {@code receiver} has kept its index files, whose names are random. */
    static void catchUpByRecords(StoreFixture sender, StoreFixture receiver) throws Exception {
        transferCheckpoint(sender, receiver, ONE_LOG);
        assertThat(sender.store.listFileNames().containsAll(receiver.store.listFileNames()))
                .isFalse();
    }

    static void transferCheckpoint(StoreFixture sender, StoreFixture receiver, ReceiveOptions options)
            throws Exception {
        StoreTransfers transfers = receiver.store.getTransfers();
        boolean isReceived =
                runTransfer(sender, (input, output) -> transfers.receiveCheckpoint(input, output, options, UNLIMITED));
        assertThat(isReceived).isTrue();
        transfers.installReceived(0, CheckpointContent::getCheckpoint);
    }

    static <T> T runTransfer(StoreFixture sender, Receiver<T> receiver) throws Exception {
        Pipe requests = Pipe.open();
        Pipe responses = Pipe.open();
        Thread thread = Thread.ofPlatform().start(() -> {
            try (var input = Channels.newInputStream(requests.source());
                    var output = Channels.newOutputStream(responses.sink())) {
                sender.store.getTransfers().sendCheckpoint(input, output, UNLIMITED);
            } catch (IOException _) {
                // The receiver has ended the transfer, or fails at the end of its input.
            }
        });
        try (var output = Channels.newOutputStream(requests.sink());
                var input = Channels.newInputStream(responses.source())) {
            return receiver.receiveFrom(input, output);
        } finally {
            thread.join();
        }
    }
}
