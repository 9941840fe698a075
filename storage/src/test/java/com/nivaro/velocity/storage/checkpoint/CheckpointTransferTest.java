package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.state.CheckpointAncestry;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTransferTest {
    private static final long NO_FAULT = Long.MAX_VALUE;
    private static final int RECORD_COUNT = 50_000;

    private Pacer pacer = new Pacer(Long.MAX_VALUE);
    private StoreFixture source;
    private StoreFixture target;
    private CheckpointAncestry ancestry = CheckpointAncestry.UNKNOWN;
    private OptionalLong substituteEpoch = OptionalLong.empty();
    private long receivedBytes;
    private IOException senderFailure;

    private CheckpointContent.Loader<StoredCheckpoint> loader = CheckpointContent::getCheckpoint;

    @BeforeEach
    void openStores(@TempDir Path directory) throws IOException {
        source = new StoreFixture(directory.resolve("source"), RECORD_COUNT);
        target = new StoreFixture(directory.resolve("target"), RECORD_COUNT);
        source.writeCheckpointsThrough(3);
        target.writeCheckpointsThrough(1);
    }

    @AfterEach
    void closeStores() {
        source.close();
        target.close();
    }

    @Test
    void replacesStoreWhileLookupsRun() throws Exception {
        var isFinished = new AtomicBoolean();
        var lookups = new FutureTask<>(() -> {
            for (int i = 0; !isFinished.get(); i = (i + 1) % RECORD_COUNT) {
                assertThat(target.store.readRecords(List.of(StoreFixture.createKey(1, i))))
                        .doesNotContainNull();
            }
            return null;
        });
        Thread.ofPlatform().daemon().start(lookups);
        assertThat(transferCheckpoint(3, NO_FAULT).point().index()).isEqualTo(3);
        isFinished.set(true);
        lookups.get();

        assertThat(senderFailure).isNull();
        target.assertStateAt(3);
        assertThat(target.findFiles("store-.*|incoming")).hasSize(1);
        assertThat(source.findFiles("outgoing-.*")).isEmpty();
        target.writeCheckpointsThrough(4);
        target.reopenStore();
        target.assertStateAt(4);
    }

    @Test
    void refusesCheckpointOlderThanMinimumIndexOrOwnCheckpoint() throws Exception {
        assertThat(transferCheckpoint(4, NO_FAULT)).isNull();
        target.writeCheckpointsThrough(4);
        assertThat(transferCheckpoint(0, NO_FAULT)).isNull();
        target.assertStateAt(4);
    }

    @Test
    void resumesPinnedSnapshotAfterCorruptedStreamAndRestart() throws Exception {
        assertThatIOException().isThrownBy(() -> transferCheckpoint(2, 3_000_000));
        target.assertStateAt(1);
        target.reopenStore();
        source.writeCheckpointsThrough(4);

        transferCheckpoint(2, NO_FAULT);

        assertThat(receivedBytes).isLessThan(2_000_000);
        target.assertStateAt(3);
    }

    @Test
    void resumesFromRestartedSenderAndReplacesDamagedPartialFile() throws Exception {
        assertThatIOException().isThrownBy(() -> transferCheckpoint(2, 3_000_000));
        StoreFixture.flipByte(target.findLargestFile("segment-.*"), 5);
        source.reopenStore();
        source.writeCheckpointsThrough(4);

        transferCheckpoint(2, NO_FAULT);

        target.assertStateAt(4);
    }

    @Test
    void copiesNoImmutableFileTwiceUnlessItIsARepair() throws Exception {
        sealSegments(source);
        transferCheckpoint(0, NO_FAULT);
        long firstBytes = receivedBytes;
        target.writeCheckpointsThrough(5);
        source.writeCheckpointsThrough(5);

        transferCheckpoint(0, NO_FAULT);

        assertThat(receivedBytes).isLessThan(firstBytes / 2);
        target.store.getVerifier().verifyChecksums();
        target.store.getVerifier().reportDamage(new DamagedStoreException("a page fails its checksum"));
        transferCheckpoint(0, NO_FAULT);
        assertThat(receivedBytes).isGreaterThan(firstBytes);
    }

    @Test
    void copiesOnlyTheMissedRecordsOfAStoreWithOtherFiles() throws Exception {
        ancestry = (_, _) -> true;
        target.writeCheckpointsThrough(8);
        source.writeCheckpointsThrough(8);
        long initialBytes = countHistoryBytes(source);
        source.writeCheckpointsThrough(10);

        transferCheckpoint(0, NO_FAULT);

        assertThat(receivedBytes).isLessThan(2 * (countHistoryBytes(source) - initialBytes));
        assertThat(target.findFiles("catch-up")).isEmpty();
        target.assertStateAt(10);
        assertThat(target.scanOffsets(0, 0)).isEqualTo(source.scanOffsets(0, 0));
        target.writeCheckpointsThrough(11);
        target.reopenStore();
        target.assertStateAt(11);
        target.store.getVerifier().verifyChecksums();
    }

    @Test
    void compressesRecordsWhoseTextsTheDictionaryHasShortened() throws Exception {
        ancestry = (_, _) -> true;
        target.writeCheckpointsThrough(8);
        source.writeCheckpointsThrough(8);
        long initialBytes = countHistoryBytes(source);
        byte[] lastValue = createValueWithText(RECORD_COUNT - 1);
        source.writeRecords(RecordExpiry.NONE, records -> {
            for (int index = 0; index < RECORD_COUNT; index++) {
                TestRecords.putRecord(records, StoreFixture.createKey(9, index), createValueWithText(index));
            }
        });

        transferCheckpoint(0, NO_FAULT);

        assertThat(receivedBytes).isLessThan(2 * (countHistoryBytes(source) - initialBytes));
        assertThat(target.store.readRecords(List.of(StoreFixture.createKey(9, RECORD_COUNT - 1))))
                .containsExactly(lastValue);
    }

    private static byte[] createValueWithText(int index) {
        var value = new ByteWriter().writeBytes(TestRecords.createEventValue(9, (9L << 24) + index));
        PackedText.write(value.writeVarLong(3), index % 7 + " is the number of a merchant category. ".repeat(4));
        return value.toByteArray();
    }

    @Test
    void copiesAllFilesIfTheSenderHasAnotherHistory() throws Exception {
        ancestry = Arrays::equals;
        target.writeCheckpointsThrough(8);
        source.writeCheckpointsThrough(9);

        transferCheckpoint(0, NO_FAULT);

        assertThat(receivedBytes).isGreaterThan(countHistoryBytes(source));
        target.assertStateAt(9);
    }

    @Test
    void appendsNoRecordOfADamagedSenderAndContinuesWithAnother(@TempDir Path directory) throws Exception {
        ancestry = (_, _) -> true;
        target.writeCheckpointsThrough(8);
        source.writeCheckpointsThrough(11);
        Path segment = source.findLargestFile("segment-.*");
        StoreFixture.flipByte(segment, Files.size(segment) * 19 / 20);

        assertThatIOException().isThrownBy(() -> transferCheckpoint(0, NO_FAULT));

        long firstBytes = receivedBytes;
        assertThat(source.store.hasDamage()).isTrue();
        assertThat(target.store.hasDamage()).isFalse();
        target.reopenStore();
        target.assertStateAt(8);
        // The store appends to a segment that the interrupted attempt has linked.
        target.writeCheckpointsThrough(9);
        replaceSource(directory, 11);
        transferCheckpoint(0, NO_FAULT);
        assertThat(receivedBytes).isLessThan(firstBytes);
        target.assertStateAt(11);
        assertThat(target.scanOffsets(0, 0)).isEqualTo(source.scanOffsets(0, 0));
    }

    @Test
    void copiesFilesAfterItsOwnRecordsTurnOutDamaged() throws Exception {
        ancestry = (_, _) -> true;
        target.writeCheckpointsThrough(8);
        source.writeCheckpointsThrough(9);
        StoreFixture.flipByte(target.findLargestFile("dictionary-.*"), 100);

        assertThatIOException().isThrownBy(() -> transferCheckpoint(0, NO_FAULT));
        transferCheckpoint(0, NO_FAULT);

        assertThat(source.store.hasDamage()).isFalse();
        target.store.getVerifier().verifyChecksums();
        target.assertStateAt(9);
    }

    @Test
    void keepsMostOfACopyWhoseSourceIsLost(@TempDir Path directory) throws Exception {
        ancestry = (_, _) -> true;
        for (int count = 0; count < 8; count++) {
            source.writeSealedCheckpoint();
        }
        long totalBytes = countHistoryBytes(source);
        target.close();
        target = new StoreFixture(directory.resolve("empty"), RECORD_COUNT);
        assertThatIOException().isThrownBy(() -> transferCheckpoint(0, totalBytes * 9 / 10));
        target.reopenStore();
        replaceSource(directory.resolve("other"), 10);

        assertThat(transferCheckpoint(0, NO_FAULT)).isNull();
        assertThat(source.store.getTransfers().getRequestedIndex()).isEqualTo(11);
        source.writeCheckpointsThrough(11);
        transferCheckpoint(0, NO_FAULT);

        assertThat(receivedBytes).isLessThan(totalBytes / 3);
        target.assertStateAt(11);
        assertThat(target.scanOffsets(0, 0)).isEqualTo(source.scanOffsets(0, 0));
        target.store.getVerifier().verifyChecksums();
    }

    @Test
    void readsNoCompleteFileAgainAfterBothEndsHaveRestarted() throws Exception {
        source.writeSealedCheckpoint();
        assertThatIOException().isThrownBy(() -> transferCheckpoint(0, countHistoryBytes(source) - 100_000));
        source.reopenStore();
        target.reopenStore();
        // A comparison of this file's blocks would copy the damage, and the verification would refuse it.
        StoreFixture.flipByte(source.findLargestFile("segment-.*"), 5);

        transferCheckpoint(0, NO_FAULT);

        target.store.getVerifier().verifyChecksums();
        target.assertStateAt(4);
    }

    @Test
    void copiesFromNoOutvotedReplicaAndFromNoDoubtfulSubstitute() throws Exception {
        long epoch = source.store.getCheckpoint().point().epoch();
        substituteEpoch = OptionalLong.of(epoch + 1);
        assertThat(transferCheckpoint(0, NO_FAULT)).isNull();
        assertThat(source.findFiles("outgoing-.*")).isEmpty();

        substituteEpoch = OptionalLong.of(epoch);
        assertThat(transferCheckpoint(0, NO_FAULT)).isNotNull();
        source.store.getFlagFiles().writeFlags(Set.of(ReplicaFlag.DISPUTED));
        assertThat(transferCheckpoint(0, NO_FAULT)).isNull();

        substituteEpoch = OptionalLong.empty();
        assertThat(transferCheckpoint(0, NO_FAULT)).isNotNull();
        source.store.getFlagFiles().writeFlags(Set.of(ReplicaFlag.OUTVOTED));
        assertThat(transferCheckpoint(0, NO_FAULT)).isNull();
    }

    private void replaceSource(Path directory, long lastIndex) throws IOException {
        source.close();
        source = new StoreFixture(directory, RECORD_COUNT);
        source.writeCheckpointsThrough(lastIndex);
    }

    private static long countHistoryBytes(StoreFixture fixture) throws IOException {
        return fixture.findFiles("(segment|index|dictionary|heads)-.*").stream()
                .filter(path -> path.getParent().getFileName().toString().startsWith("store-"))
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    @Test
    void writesNothingThroughTheLinksOfAnInterruptedTransfer(@TempDir Path directory) throws Exception {
        sealSegments(source);
        transferCheckpoint(0, NO_FAULT);
        source.writeCheckpointsThrough(5);
        assertThatIOException().isThrownBy(() -> transferCheckpoint(5, 100_000));
        source.close();
        // The other source has the same file names, with other content.
        source = new StoreFixture(directory, RECORD_COUNT);
        source.writeCheckpointsThrough(5);

        assertThatIOException().isThrownBy(() -> transferCheckpoint(5, 5_000_000));

        target.store.getVerifier().verifyChecksums();
    }

    @Test
    void rejectsDamagedCheckpointAndMarksOnlyTheSender() throws Exception {
        StoreFixture.flipByte(source.findLargestFile("segment-.*"), 500_000);

        assertThatIOException().isThrownBy(() -> transferCheckpoint(2, NO_FAULT));

        assertThat(senderFailure).isInstanceOf(DamagedStoreException.class);
        source.reopenStore();
        assertThat(source.store.hasDamage()).isTrue();
        target.reopenStore();
        target.assertStateAt(1);
    }

    @Test
    void keepsItsOwnFilesIfTheCopyCannotBeLoaded() throws Exception {
        loader = _ -> {
            throw new IOException("undecodable");
        };

        assertThatIOException()
                .isThrownBy(() -> transferCheckpoint(2, NO_FAULT))
                .withMessage("undecodable");

        target.assertStateAt(1);
        target.reopenStore();
        target.assertStateAt(1);
    }

    @ParameterizedTest
    @CsvSource({
        "dictionary-.*, false",
        "dictionary-.*, true",
        "index-.*, false",
        "index-.*, true",
        "segment-.*, false",
        "segment-.*, true",
        "window-.*, false",
        "window-.*, true"
    })
    void replacesAStoreWithAMissingOrTruncatedFile(String nameRegex, boolean isTruncated) throws Exception {
        Path file = target.findLargestFile(nameRegex);
        if (isTruncated) {
            Files.write(file, new byte[1]);
        } else {
            Files.delete(file);
        }
        assertTransferRepairsTarget();
    }

    @ParameterizedTest
    @ValueSource(strings = {"index-.*", "segment-.*", "window-.*"})
    void replacesAStoreWithAWrongChecksum(String nameRegex) throws Exception {
        Path file = target.findLargestFile(nameRegex);
        StoreFixture.flipByte(file, Files.size(file) / 2);
        assertThatIOException()
                .isThrownBy(target.store.getVerifier()::verifyChecksums)
                .isInstanceOf(DamagedStoreException.class);
        assertTransferRepairsTarget();
    }

    private void assertTransferRepairsTarget() throws Exception {
        target.reopenStore();

        transferCheckpoint(2, NO_FAULT);

        assertThat(target.store.hasDamage()).isFalse();
        target.reopenStore();
        assertThat(target.store.hasDamage()).isFalse();
        target.assertStateAt(source.getIndex());
    }

    @Test
    void recordsDamageAndDropsTheSnapshotWhenTheSenderCannotReadAFile() throws Exception {
        // The sender keeps the snapshot of a failed transfer.
        assertThatIOException().isThrownBy(() -> transferCheckpoint(2, 100_000));
        for (Path file : source.findFiles("window-3")) {
            // Reading a directory fails with EISDIR, which has the same kind as EIO.
            Files.delete(file);
            Files.createDirectories(file.resolve("child"));
        }

        assertThatIOException().isThrownBy(() -> transferCheckpoint(2, NO_FAULT));

        assertThat(source.store.hasDamage()).isTrue();
        assertThat(source.findFiles("window-3")).hasSize(1);
    }

    @Test
    void rejectsInvalidFileNamesAndSizes() throws IOException {
        for (TransferFile file : List.of(
                new TransferFile("../manifest", 1),
                new TransferFile("records/..", 1),
                new TransferFile("records/../../manifest", 1),
                new TransferFile(target.getRoot().resolve("manifest").toString(), 1),
                new TransferFile("manifest", -1),
                new TransferFile("manifest", Long.MAX_VALUE))) {
            var listing = new ByteArrayOutputStream();
            new TransferStream(InputStream.nullInputStream(), listing)
                    .sendMessage(new ByteWriter()
                            .writeList(List.of(new Offer(file, 0)), Offer::writeTo)
                            .toByteArray());
            assertThatIOException()
                    .isThrownBy(() -> target.store
                            .getTransfers()
                            .receiveCheckpoint(
                                    new ByteArrayInputStream(listing.toByteArray()),
                                    OutputStream.nullOutputStream(),
                                    ReceiveOptions.createForFiles(0),
                                    pacer))
                    .withMessageContaining("malformed");
        }
        assertThat(Files.exists(target.getRoot().resolve("incoming"))).isFalse();
        target.assertStateAt(1);
    }

    @Test
    void usesNoDiskReserveAndKeepsNoFilesOfACopyThatDoesNotFit(@TempDir Path directory) throws IOException {
        Path incoming = Files.createDirectory(directory.resolve("incoming"));
        Files.write(incoming.resolve("manifest"), new byte[50]);
        long reserveBytes = Files.getFileStore(directory).getTotalSpace();
        var stream = new TransferStream(InputStream.nullInputStream(), OutputStream.nullOutputStream());
        var receiver = new FileReceiver(0, new IncomingFiles(incoming), null, stream, reserveBytes, pacer);
        receiver.requestFiles(List.of(new Offer(new TransferFile("manifest", 100), 0)), _ -> true);

        assertThatIOException().isThrownBy(receiver::receiveFiles).withMessageContaining("needs 50 more bytes");
        assertThat(incoming).doesNotExist();
    }

    @Test
    void chargesTheSharedRateOnlyWhileATransferIsNotExempt() throws Exception {
        Pacer shared = pacer;
        AtomicBoolean isExempt = new AtomicBoolean(true);
        pacer = shared.createExemptView(isExempt::get);
        transferCheckpoint(0, NO_FAULT);
        assertThat(shared.getAcquiredBytes()).isZero();

        isExempt.set(false);
        transferCheckpoint(0, NO_FAULT);
        assertThat(shared.getAcquiredBytes()).isPositive();
    }

    private static void sealSegments(StoreFixture fixture) throws IOException {
        var shortRetention = new RecordExpiry.Stream(1, Long.MIN_VALUE);
        fixture.writeRecords(new RecordExpiry(1, 0, 0, List.of(shortRetention)), _ -> {});
    }

    /** Runs both ends over pipes, and corrupts the byte at {@code faultOffset} of what the receiver reads. */
    private StoredCheckpoint transferCheckpoint(long minimumIndex, long faultOffset) throws Exception {
        Pipe requests = Pipe.open();
        Pipe responses = Pipe.open();
        senderFailure = null;
        receivedBytes = 0;
        Thread sender = Thread.ofPlatform().start(() -> {
            try (var input = Channels.newInputStream(requests.source());
                    var output = Channels.newOutputStream(responses.sink())) {
                source.store.getTransfers().sendCheckpoint(input, output, pacer);
            } catch (IOException failure) {
                senderFailure = failure;
            }
        });
        try (var output = Channels.newOutputStream(requests.sink());
                var input = new FilterInputStream(Channels.newInputStream(responses.source())) {
                    @Override
                    public int read(byte[] buffer, int offset, int length) throws IOException {
                        int count = in.read(buffer, offset, length);
                        if (receivedBytes <= faultOffset && faultOffset < receivedBytes + count) {
                            buffer[offset + (int) (faultOffset - receivedBytes)] ^= 1;
                        }
                        receivedBytes += count;
                        return count;
                    }
                }) {
            return target.store
                            .getTransfers()
                            .receiveCheckpoint(
                                    input,
                                    output,
                                    new ReceiveOptions(minimumIndex, ancestry, true, substituteEpoch),
                                    pacer)
                    ? target.store.getTransfers().installReceived(minimumIndex, loader)
                    : null;
        } finally {
            sender.join();
        }
    }
}
