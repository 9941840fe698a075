package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupCopier;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import com.nivaro.velocity.storage.history.segment.row.RecordParser;
import com.nivaro.velocity.storage.history.segment.row.RowBatch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Removes the records of erased keys from sealed segments, and then their texts from a dictionary. Unlike {@link
 * SegmentRewriter}, it copies every other block as it is, so a segment keeps its size, its dictionary and its links. One
 * instance serves the segments of one dictionary, or any without one. It changes no state. Not thread-safe.
 */
public final class SegmentPurger {
    private final StoreContext context;
    private final Tombstones tombstones;
    private final @Nullable DictionaryState dictionary;
    private final Pacer pacer;
    private final BooleanSupplier isCancelled;
    private final BitSet erasedOrdinals;

    /** The entries that the remaining rows of the visited segments use. */
    private final BitSet usedOrdinals = new BitSet();

    private final RecordParser parser = new RecordParser();
    private final RowBatch replacements = new RowBatch();
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter groups = new ByteWriter();
    private long deletedCount;
    private Extents extents = Extents.NONE;

    /** The hashes of the replacements in the current item, less those of its erased records. */
    private long checksumDifference;

    SegmentPurger(
            StoreContext context,
            Tombstones tombstones,
            @Nullable DictionaryState dictionary,
            Pacer pacer,
            BooleanSupplier isCancelled)
            throws IOException {
        this.context = context;
        this.tombstones = tombstones;
        this.dictionary = dictionary;
        this.pacer = pacer;
        this.isCancelled = isCancelled;
        erasedOrdinals = dictionary == null
                ? new BitSet()
                : context.dictionaryFiles().findErasedKeys(dictionary, tombstones, pacer);
    }

    /** Returns false if neither the dictionary nor its segments have an erased key. A dictionary has every key until it is full. */
    public boolean mayHaveErasedKey() {
        return dictionary == null || dictionary.isFull() || !erasedOrdinals.isEmpty();
    }

    /** Returns the replacement of {@code source}. It writes and syncs the empty {@code target} only if a row is erased. */
    public Segment purgeSegment(Segment source, BlockFile target) throws IOException {
        try (TextSource texts = dictionary == null
                ? StoreContext.NO_TEXTS
                : context.dictionaries().openTexts(dictionary)) {
            if (context.blocks().visitBlocks(source.file(), 0, pacer, block -> isIntact(source, block, texts))) {
                return source;
            }
            deletedCount = 0;
            extents = source.extents();
            context.spareFiles()
                    .supplyFile(
                            context.directory().resolve(target.getName()),
                            source.file().getCommittedBytes());
            try (var writer = new BlockWriter(context.directory(), target, pacer)) {
                context.blocks().visitBlocks(source.file(), 0, pacer, block -> {
                    copyBlock(source, block, texts, writer);
                    return true;
                });
                return source.withPurgedFile(writer.finishFile(true), source.recordCount() - deletedCount, extents);
            }
        }
    }

    /** Returns the replacement of the retired dictionary, once the results for all its segments have been committed. */
    public DictionaryState purgeDictionary(BlockFile target) throws IOException {
        return context.dictionaryFiles()
                .clearUnusedTexts(Objects.requireNonNull(dictionary), usedOrdinals, target, pacer);
    }

    private boolean isIntact(Segment source, Block block, TextSource texts) throws IOException {
        requireRunning();
        for (PackedBlocks.Item item : PackedBlocks.listItems(source, block)) {
            for (GroupDecoder group : GroupDecoder.openGroups(item.groups(), texts)) {
                if (!findErasedRows(group).isEmpty()) {
                    return false;
                }
                markOrdinals(group);
            }
        }
        return true;
    }

    /** The items of {@code block} stay together, because its sort key is right only for the first. */
    private void copyBlock(Segment source, Block block, TextSource texts, BlockWriter writer) throws IOException {
        requireRunning();
        var items = new ByteWriter();
        for (PackedBlocks.Item item : PackedBlocks.listItems(source, block)) {
            groups.clear();
            checksumDifference = 0;
            for (ByteReader content = item.groups(); content.hasRemaining(); ) {
                int start = content.getOffset();
                GroupDecoder group = GroupDecoder.openGroup(content, texts);
                BitSet erasedRows = findErasedRows(group);
                if (erasedRows.isEmpty()) {
                    groups.writeBytes(content.getArray(), start, content.getOffset() - start);
                    markOrdinals(group);
                } else {
                    filterGroup(group, erasedRows);
                }
            }
            extents = extents.adjustChecksum(item.pageIndex(), checksumDifference);
            PackedBlocks.writeItem(item.pageIndex(), groups, items);
        }
        PackedBlocks.appendItems(writer, block.sortKey(), items);
    }

    /** The erased outcomes follow as a group of their own. */
    private void filterGroup(GroupDecoder group, BitSet erasedRows) throws IOException {
        var copier = new GroupCopier(group);
        for (int row = 0; row < group.getRowCount(); row++) {
            if (erasedRows.get(row)) {
                SegmentScanner.visitRow(
                        group,
                        row,
                        SegmentScanner.RecordRole.OTHER,
                        scratch,
                        (_, array, keyLength, valueLength) ->
                                checksumDifference -= Extent.hashRecord(array, keyLength, valueLength));
                deletedCount += tryReplaceOutcome(group, row) ? 0 : group.hasFeedRecord(row) ? 2 : 1;
            } else {
                copier.copyRow(row);
            }
        }
        var content = new ByteWriter();
        copier.writeGroup(content);
        if (!content.isEmpty()) {
            int length = content.reserveBytes(InlineGroups.PADDING_BYTES);
            markOrdinals(group.openCopy(new ByteReader(content.getArray(), 0, length)));
            groups.writeBytes(content.getArray(), 0, length);
        }
        writeReplacements();
    }

    /** Keeps the idempotency key of a decision in use, and lets the feed tell its outcome from that of an expired append. */
    private boolean tryReplaceOutcome(GroupDecoder group, int row) throws IOException {
        byte[] key = readKey(group, row, false);
        if (!RecordKeys.isOutcomeKey(key) && !RecordKeys.isFeedKey(key)) {
            return false;
        }
        byte[] outcome = readValue(group, row);
        if (FeedRecord.isOfAppend(outcome)) {
            return false;
        }
        byte[] value = OutcomeRecord.encodeErasedValue(outcome);
        addReplacement(key, value);
        if (group.hasFeedRecord(row)) {
            addReplacement(readKey(group, row, true), value);
        }
        return true;
    }

    private void addReplacement(byte[] key, byte[] value) {
        checksumDifference += Extent.hashRecord(key, 0, key.length, value, 0, value.length);
        if (replacements.getBuffer().isFull()) {
            writeReplacements();
        }
        if (!parser.tryAddRow(replacements, key, 0, key.length, value, 0, value.length)) {
            parser.addRawRow(replacements, key, 0, key.length, value, 0, value.length);
        }
    }

    private void writeReplacements() {
        if (replacements.getBuffer().getRowCount() > 0) {
            replacements.encodeTexts(null);
            replacements.getBuffer().writeSingleGroup(groups);
            replacements.getBuffer().clearRows();
        }
    }

    private BitSet findErasedRows(GroupDecoder group) throws IOException {
        var rows = new BitSet();
        for (int row = 0; row < group.getRowCount(); row++) {
            if (isErased(group, row)) {
                rows.set(row);
            }
        }
        return rows;
    }

    private boolean isErased(GroupDecoder group, int row) throws IOException {
        long ordinal = group.getKeyOrdinal(row);
        if (dictionary != null && ordinal != Dictionary.NO_ORDINAL) {
            return erasedOrdinals.get(dictionary.requireOrdinal(ordinal));
        }
        byte[] key = readKey(group, row, false);
        if (key.length == 0) {
            return false;
        }
        boolean hasKeyInValue = RecordKeys.isOutcomeKey(key) || RecordKeys.isFeedKey(key);
        return tombstones.coversRecord(key, hasKeyInValue ? readValue(group, row) : key);
    }

    private byte[] readKey(GroupDecoder group, int row, boolean isFeedRecord) throws IOException {
        scratch.clear();
        group.writeKey(row, isFeedRecord, scratch);
        return scratch.toByteArray();
    }

    private byte[] readValue(GroupDecoder group, int row) throws IOException {
        scratch.clear();
        group.writeValue(row, false, scratch);
        return scratch.toByteArray();
    }

    private void markOrdinals(GroupDecoder group) {
        if (dictionary != null) {
            group.markOrdinals(dictionary, usedOrdinals);
        }
    }

    private void requireRunning() throws InterruptedIOException {
        if (isCancelled.getAsBoolean()) {
            throw new InterruptedIOException("the store was closed during a purge");
        }
    }
}
