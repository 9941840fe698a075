package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.IOException;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The heads of the linked lists of each primary key's events in the segments of one dictionary. */
final class KeyLists {
    private final StoreContext context;
    private final DictionaryState dictionary;
    private final NavigableMap<Integer, Segment> segmentsByBlockNumber = new TreeMap<>();

    KeyLists(StoreContext context, DictionaryState dictionary, Collection<Segment> segments) {
        this.context = context;
        this.dictionary = dictionary;
        for (Segment segment : segments) {
            if (segment.dictionaryId() == dictionary.getId()
                    && segment.hasLinks()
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
            if (firstPage >= segment.pageCount()) {
                continue;
            }
            if (segment.isRewritten()) {
                firstPage = PackedBlocks.findBlock(context.blocks(), segment, firstPage)
                        .pageIndex();
            }
            context.blocks().visitBlocks(segment.file(), firstPage, pacer, block -> {
                for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
                    updateHeads(item.groups(), segment.firstBlockNumber() + item.pageIndex(), heads);
                }
                return true;
            });
        }
        return heads;
    }

    private void updateHeads(ByteReader groups, int blockNumber, int[] heads) {
        for (GroupDecoder group : GroupDecoder.openGroups(groups, StoreContext.NO_TEXTS)) {
            for (int row = 0; group.hasFirstVersions() && row < group.getRowCount(); row++) {
                long ordinal = group.getKeyOrdinal(row);
                if (ordinal != Dictionary.NO_ORDINAL) {
                    heads[dictionary.requireOrdinal(ordinal)] = blockNumber;
                }
            }
        }
    }
}
