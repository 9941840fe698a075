package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Decodes the input as an index's part of a manifest, and plans merges on it. */
public final class IndexStateTarget implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        long bound = Fingerprinter.END / 2;
        IndexState empty = IndexState.createEmpty(Fingerprinter.createRandom(new SplittableRandom(1), 15));
        IndexState merging = empty.withRuns(List.of(
                createRun(1, 0, bound), createRun(2, bound, Fingerprinter.END), createRun(3, 0, Fingerprinter.END)));
        return List.of(encodeState(empty), encodeState(merging));
    }

    @Override
    public void runInput(byte[] input) {
        IndexState state;
        try {
            state = IndexState.read(new ByteReader(input));
        } catch (MalformedDataException refusal) {
            return;
        }
        assertThat(IndexState.read(new ByteReader(encodeState(state)))).isEqualTo(state);
        assertThat(state.listFiles())
                .allSatisfy((name, _) -> assertThat(name).matches("index-[0-9a-f]{16}(-history)?"));
        LongPredicate isDeleted = address -> (address >>> AddressTable.SEGMENT_SHIFT) % 3 == 0;
        MergeStep step = MergePolicy.DEFAULT.chooseStep(state, 0, isDeleted, true);
        if (step != null) {
            assertThat(step.endFingerprint()).isGreaterThan(step.getStartFingerprint());
        }
    }

    private static Run createRun(long id, long start, long end) {
        return new Run(
                id,
                start,
                end,
                AddressTable.unite(Stream.of(new AddressTable.Extent(1 << 18, (1 << 18) + 9, 1000))),
                new IdRanges(List.of(new IdRanges.Range(5, 9, 10), new IdRanges.Range(5000, 5001, 2)), 988),
                List.of(new Slice(id, start, end, FilterShape.forKeys(990, 16), 990, 2, 2, 10, 1)));
    }

    private static byte[] encodeState(IndexState state) {
        var writer = new ByteWriter();
        state.write(writer);
        return writer.toByteArray();
    }
}
