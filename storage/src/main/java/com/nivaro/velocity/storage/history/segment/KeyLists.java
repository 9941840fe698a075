package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.dictionary.KeyEntry;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The linked lists of each primary key's events in the segments of one dictionary. Confined to the writing thread. */
final class KeyLists {
    private final StoreContext context;
    private final DictionaryState dictionary;
    private final NavigableMap<Integer, Segment> segmentsByBlockNumber = new TreeMap<>();

    KeyLists(StoreContext context, DictionaryState dictionary, Collection<Segment> segments) {
        this.context = context;
        this.dictionary = dictionary;
        for (Segment segment : segments) {
            if (segment.dictionaryId() == dictionary.getId()
                    && !segment.isRewritten()
                    && segment.file().getEndPage() > 0) {
                segmentsByBlockNumber.put(segment.firstBlockNumber(), segment);
            }
        }
    }

    /** Returns the newest block of each ordinal, from the snapshot and the blocks after it. */
    int[] loadHeads(Pacer pacer) throws IOException {
        int[] heads = context.dictionaryFiles().readHeads(dictionary, pacer);
        for (Segment segment : segmentsByBlockNumber.values()) {
            int firstPage = Math.max(0, dictionary.headsBlockNumber() - segment.firstBlockNumber());
            context.blocks().visitBlocks(segment.file(), firstPage, pacer, block -> {
                for (GroupDecoder group : GroupDecoder.openGroups(block.openContent(), StoreContext.NO_TEXTS)) {
                    for (int row = 0; group.hasFirstVersions() && row < group.getRowCount(); row++) {
                        long ordinal = group.getKeyOrdinal(row);
                        if (ordinal != Dictionary.NO_ORDINAL) {
                            heads[dictionary.requireOrdinal(ordinal)] = segment.firstBlockNumber() + block.pageIndex();
                        }
                    }
                }
                return true;
            });
        }
        return heads;
    }

    /** Visits the first versions of a key's events, newest first, and returns whether the visitor asks for more. */
    boolean listEvents(SegmentState state, byte[] primaryKey, RecordVisitor visitor) throws IOException {
        KeyEntry entry = findKey(primaryKey);
        // Inline keys have no links, so every block that may have one is read.
        boolean isInline = entry.ordinal() == Dictionary.NO_ORDINAL;
        long blockNumber = isInline ? Integer.MAX_VALUE - 1 : entry.newestBlock();
        int minBlockNumber = isInline ? dictionary.fullBlockNumber() : 0;
        RecordReader records = new RecordReader(context, state);
        try (TextSource texts = context.dictionaries().openTexts(dictionary)) {
            while (blockNumber >= minBlockNumber) {
                Map.Entry<Integer, Segment> floor = segmentsByBlockNumber.floorEntry((int) blockNumber);
                if (floor == null) {
                    break;
                }
                Segment segment = floor.getValue();
                int pageIndex =
                        Math.min((int) blockNumber, segment.getEndBlockNumber() - 1) - segment.firstBlockNumber();
                Block block = context.blocks().readBlock(segment.file(), pageIndex);
                long address = BlockAddress.create(segment.id(), block.pageIndex());
                // A link into a dropped segment leads to a block without the key, and the search continues backwards.
                long distance = 1;
                try {
                    for (GroupDecoder group :
                            GroupDecoder.openGroups(block.openContent(), texts).reversed()) {
                        for (int row = group.getRowCount() - 1; group.hasFirstVersions() && row >= 0; row--) {
                            if (group.getKeyOrdinal(row) == entry.ordinal()
                                    && (!isInline || group.hasPrimaryKey(row, primaryKey))) {
                                distance = isInline ? 1 : group.getLinkDistance(row);
                                if (!records.visitRow(address, group, row, false, visitor)) {
                                    return false;
                                }
                            }
                        }
                    }
                } catch (MalformedDataException defect) {
                    throw context.blocks()
                            .createDamageError(segment.file(), pageIndex, String.valueOf(defect.getMessage()));
                }
                blockNumber =
                        distance <= 0 ? Dictionary.NO_BLOCK : segment.firstBlockNumber() + block.pageIndex() - distance;
            }
        }
        return true;
    }

    private KeyEntry findKey(byte[] primaryKey) throws IOException {
        Dictionary resident = context.dictionaries().findDictionary(dictionary.getId());
        if (resident != null) {
            return resident.findKey(primaryKey);
        }
        int ordinal = context.dictionaryFiles().findOrdinal(dictionary, primaryKey, StoreContext.UNLIMITED);
        return ordinal == Dictionary.NO_ORDINAL
                ? KeyEntry.ABSENT
                : new KeyEntry(ordinal, loadHeads(StoreContext.UNLIMITED)[ordinal]);
    }
}
