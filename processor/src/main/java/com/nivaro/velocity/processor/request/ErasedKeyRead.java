package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.history.HistoryQuery;
import com.nivaro.velocity.processor.history.KeyEventSearch;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.PurgeBounds;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@code READ_ERASED_KEY}, which tells whether a key that has just been erased had data. Each answer is a {@code boolean}
 * and the {@code var} offset below which the search continues, or 0.
 */
final class ErasedKeyRead {
    private ErasedKeyRead() {}

    /** {@code key} is a {@code text}. An {@code endOffset} of 0 starts the search, with the key's state and aggregates. */
    static PreparedRead create(PartitionComponents components, int streamId, byte[] key, long endOffset) {
        return endOffset == 0
                ? new StateSearch(components, streamId, key)
                : new EventSearch(components, streamId, key, endOffset);
    }

    /** The role {@code erase} learns nothing about a key that is not erased. A purge can remove the data of an older tombstone. */
    private static @Nullable VelocityException findRefusal(PartitionComponents components, int streamId, byte[] key) {
        Tombstones.Entry entry = components.erasures().getTombstones().findEntry(streamId, key, 0, key.length);
        return entry == null
                        || PurgeBounds.isSettled(entry, components.progress().getLogTime())
                ? new VelocityException(ErrorCode.NOT_FOUND, "the key has not been erased in the last seconds")
                : null;
    }

    private record StateSearch(PartitionComponents components, int streamId, byte[] key) implements PreparedRead {
        @Override
        public byte[][] getRecordKeys() {
            var primaryKey = components.getSchema().getStreams().get(streamId).getPrimaryKey();
            return new byte[][] {RecordKeys.createStateKey(primaryKey, key, 0, key.length)};
        }

        @Override
        public boolean isSecondaryKey() {
            return false;
        }

        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            return ErasedKeyRead.findRefusal(components, streamId, key);
        }

        @Override
        public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
            ByteWriter absentKey = new ByteWriter();
            PackedText.write(absentKey, "");
            answer.writeBoolean(stored[0] != null
                            || !Arrays.equals(encodeTotals(key, asOf), encodeTotals(absentKey.toByteArray(), asOf)))
                    .writeVarLong(components.progress().getOffset() + 1);
        }

        private byte[] encodeTotals(byte[] value, long asOf) {
            KeyWindows windows = components.windows().getWindows(streamId, 0);
            ByteWriter totals = new ByteWriter();
            windows.loadTotals(value, 0, value.length, asOf);
            windows.writeTotals(totals);
            return totals.toByteArray();
        }
    }

    private record EventSearch(PartitionComponents components, int streamId, byte[] key, long endOffset)
            implements HistoryRead {
        @Override
        public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
            return ErasedKeyRead.findRefusal(components, streamId, key);
        }

        @Override
        public HistoryQuery beginQuery() {
            return new KeyEventSearch(components.records(), streamId, key, endOffset);
        }
    }
}
