package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentDamageTest {
    private static final int PAGE_BYTES = DirectFiles.BLOCK_BYTES;

    private final TestEvents events = new TestEvents();

    @TempDir
    Path directory;

    private SegmentFixture fixture;

    @BeforeEach
    void openStore() {
        fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    /** All files have one page format, whose first and continuation pages the two pages of this record cover. */
    @Test
    @Tag("extended")
    void detectsEveryChangedByte() throws IOException {
        assertDetectsChangedBytes(1);
    }

    @Test
    void detectsChangedBytesInHeadersContentAndPadding() throws IOException {
        assertDetectsChangedBytes(97);
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment", "dictionary", "heads"})
    void detectsAChangedTruncatedOrMissingFile(String prefix) throws IOException {
        fixture.appendRecords(events.createEvents(60_000, 0, 3000, 1));
        Path file = findFile(prefix);
        byte[] content = Files.readAllBytes(file);
        byte[] changed = content.clone();
        changed[content.length - 100] ^= 1;
        for (byte[] damaged : Arrays.asList(
                changed,
                Arrays.copyOf(content, content.length - 1),
                Arrays.copyOf(content, content.length - PAGE_BYTES),
                null)) {
            Files.delete(file);
            if (damaged != null) {
                Files.write(file, damaged);
            }
            fixture.reopenStore();

            assertDamage(file, this::verifyFiles);
            assertDamage(file, () -> {
                fixture.store.loadDictionaries(SegmentFixture.PACER);
                fixture.scanEvents(0, 59_000);
            });
        }
    }

    @Test
    void detectsAPageAtAnotherPositionOrFromAnotherFile() throws IOException {
        fixture.appendRecords(events.createEvents(1000, 0, 1000, 1));
        Path file = findFile("segment");
        byte[] content = Files.readAllBytes(file);
        for (byte[] source : List.of(
                Arrays.copyOfRange(content, PAGE_BYTES, 2 * PAGE_BYTES), Files.readAllBytes(findFile("dictionary")))) {
            System.arraycopy(source, 0, content, 0, PAGE_BYTES);
            Files.write(file, content);

            assertDamage(file, () -> fixture.assertValues(1));
        }
    }

    @Test
    void detectsAPageOfADiscardedAppend() throws IOException {
        fixture.appendRecords(events.createEvents(1000, 0, 10, 1));
        try (var appender =
                fixture.store.beginAppend(0, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
            SegmentFixture.addRecords(appender, events.createEvents(2000, 0, 10, 1));
            appender.prepare();
        }
        fixture.store.discardPrepared();
        Path file = findFile("segment");
        byte[] discarded = Files.readAllBytes(file);
        fixture.appendRecords(events.createEvents(1000, 0, 10, 1));
        verifyFiles();

        Files.write(file, discarded);
        assertDamage(file, this::verifyFiles);
    }

    @Test
    void ignoresBytesAfterTheCommittedLength() throws IOException {
        fixture.appendRecords(events.createEvents(1000, 0, 1000, 1));
        for (String prefix : List.of("segment", "dictionary")) {
            Files.write(
                    findFile(prefix), "torn".repeat(3000).getBytes(StandardCharsets.UTF_8), StandardOpenOption.APPEND);
        }
        fixture.reopenStore();
        verifyFiles();

        fixture.appendRecords(events.createEvents(1000, 1000, 1000, 1));
        verifyFiles();
        fixture.assertValues(50);
    }

    private void assertDetectsChangedBytes(int contentStride) throws IOException {
        byte[] value = new byte[6000];
        new SplittableRandom(1).nextBytes(value);
        fixture.appendRecords(List.of(new TestRecord(new byte[] {15}, value)));
        Path file = findFile("segment");
        byte[] content = Files.readAllBytes(file);
        assertThat(content).hasSize(2 * PAGE_BYTES);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (int offset = 0; offset < content.length; offset++) {
                if (offset % PAGE_BYTES <= 16 || offset % contentStride == 0 || offset == content.length - 1) {
                    channel.write(ByteBuffer.wrap(new byte[] {(byte) (content[offset] ^ 1 << offset % 8)}), offset);
                    assertDamage(file, () -> fixture.assertValues(1));
                    channel.write(ByteBuffer.wrap(content, offset, 1), offset);
                }
            }
        }
        fixture.assertValues(1);
    }

    private static void assertDamage(Path file, ThrowingCallable read) {
        assertThatThrownBy(read).isInstanceOf(DamagedStoreException.class).hasMessageContaining(file.toString());
    }

    private void verifyFiles() throws IOException {
        SegmentStore.verifyFiles(directory, fixture.store.getState(), _ -> true, SegmentFixture.PACER);
    }

    private Path findFile(String prefix) {
        return directory.resolve(fixture.store.getState().listFiles().keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .findFirst()
                .orElseThrow());
    }
}
