package com.nivaro.velocity.processor.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryPackerTest {
    private static final int OFFSET = 1;

    private final EntryPacker packer = new EntryPacker();
    private final EntryUnpacker unpacker = new EntryUnpacker();

    @Property(seed = "1", tries = 500)
    void restoresAnyMixOfCommands(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        double unusualShare = random.nextDouble() * random.nextDouble();
        ByteWriter entry = beginEntry();
        for (int count = random.nextInt(200); count > 0; count--) {
            switch (random.nextInt(12)) {
                case 0 -> CommandType.writeRefusal(ErrorCode.INVALID_INPUT, "x".repeat(random.nextInt(200)), entry);
                case 1 -> writeDeliveries(random.nextInt(4), random.nextInt(50), unusualShare, random, entry);
                case 2, 3, 4 -> writeAppend(CommandType.GUARDED_APPEND, unusualShare, random, entry);
                default -> writeAppend(CommandType.APPEND, unusualShare, random, entry);
            }
        }

        assertThat(packAndCompare(entry)).hasSizeLessThanOrEqualTo(entry.getSize());
    }

    @ParameterizedTest
    @CsvSource({"APPEND, 11", "GUARDED_APPEND, 18"})
    void omitsTheHeadersOfAppendsAndDeltas(CommandType type, int savedBytesPerEvent) {
        var random = new SplittableRandom(1);
        ByteWriter entry = beginEntry();
        writeDeliveries(10, 10, 0, random, entry);
        for (int count = 0; count < 100; count++) {
            writeAppend(type, 0, random, entry);
        }

        assertThat(entry.getSize() - packAndCompare(entry).length).isGreaterThan(100 * savedBytesPerEvent);
    }

    @Test
    void packsTheChunksOfWindowInputs() {
        var random = new SplittableRandom(1);
        ByteWriter inputs = new ByteWriter().writeByte(WindowInputLog.VERSION);
        for (int index = 0; index < 1000; index++) {
            if (index % 50 == 0) {
                inputs.writeByte(WindowInputLog.BASE_TIME_MARK).writeVarLong(1_700_000_000_000L + index);
            }
            writeDelta(index < 900 ? 0 : 0.3, random, inputs);
        }
        List<byte[]> chunks = List.of(inputs.toByteArray(), new byte[] {WindowInputLog.VERSION}, new byte[1000]);

        List<byte[]> packed = List.copyOf(new PackedChunks(chunks));

        assertThat(inputs.getSize() - packed.getFirst().length).isGreaterThan(900 * 3);
        assertThat(packed.stream().map(PackedChunks::unpackChunk)).containsExactlyElementsOf(chunks);
    }

    @Test
    void keepsItsStoredEncoding() {
        byte[] packed = HexFormat.of()
                .parseHex("1500000000000080" + "080102030405060708" + "09" + "0e02" + "11aa" + "00" + "b1b205"
                        + "c1c28601" + "0000000000000000");

        int offset = unpacker.unpackEntry(packed, 0);

        assertThat(HexFormat.of().formatHex(unpacker.getArray(), offset, unpacker.getArray().length))
                .isEqualTo("0102030405060708" + "0e04aab1b205" + "0e05aac1c28601");
    }

    @Test
    void refusesATruncatedEntry() {
        var random = new SplittableRandom(1);
        ByteWriter entry = beginEntry();
        for (int count = 0; count < 20; count++) {
            writeAppend(CommandType.APPEND, 0, random, entry);
        }
        byte[] packed = packAndCompare(entry);

        for (int length = OFFSET + Long.BYTES; length < packed.length; length++) {
            byte[] truncated = Arrays.copyOf(packed, length);
            assertThatThrownBy(() -> unpacker.unpackEntry(truncated, OFFSET))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    private byte[] packAndCompare(ByteWriter entry) {
        byte[] expected = entry.toByteArray();
        byte[] packed = packer.packEntry(entry, OFFSET);
        assertThat(packed[0]).isEqualTo(expected[0]);
        if (EntryUnpacker.isPacked(packed, OFFSET)) {
            int offset = unpacker.unpackEntry(packed, OFFSET);
            assertThat(Arrays.copyOfRange(unpacker.getArray(), offset, unpacker.getArray().length))
                    .isEqualTo(Arrays.copyOfRange(expected, OFFSET, expected.length));
        } else {
            assertThat(packed).isEqualTo(expected);
        }
        return packed;
    }

    private static ByteWriter beginEntry() {
        return new ByteWriter().writeByte(7).writeLong(1_700_000_000_000L);
    }

    private static void writeAppend(CommandType type, double unusualShare, SplittableRandom random, ByteWriter entry) {
        int prefixOffset = type.beginCommand(entry);
        entry.writeVarLong(random.nextDouble() < unusualShare ? 16 * random.nextInt(20) : 0);
        for (int index = 0; index < 2; index++) {
            writeText(new UUID(random.nextLong(), random.nextLong()).toString(), unusualShare, random, entry);
        }
        writeNumber(unusualShare, random, entry);
        if (type == CommandType.GUARDED_APPEND) {
            byte[] parameters = new byte[random.nextDouble() < unusualShare ? random.nextInt(3) : 0];
            byte[] state = new byte[random.nextDouble() < unusualShare ? random.nextInt(3) : 0];
            random.nextBytes(parameters);
            entry.writeVarLong(0).writeSizedBytes(parameters);
            entry.writeByte(1).writeVarLong(100_000_000).writeSizedBytes(state);
        }
        writeText(createMerchant(random), unusualShare, random, entry.writeVarLong(3));
        for (int count = random.nextDouble() < unusualShare ? random.nextInt(80) : 1; count > 0; count--) {
            writeNumber(unusualShare, random, entry.writeVarLong(4));
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    private static void writeDeliveries(
            int runCount, int deltaCount, double unusualShare, SplittableRandom random, ByteWriter entry) {
        int commandOffset = CommandType.DELIVER_RUNS.beginCommand(entry);
        for (int source = 0; source < runCount; source++) {
            if (source == 0) {
                entry.writeVarLong(1_700_000_000_000L);
            }
            entry.writeVarLong(source)
                    .writeVarLong(16L * Math.max(1, deltaCount))
                    .writeVarLong(1000)
                    .writeVarLong(2000);
            int runOffset = SizePrefix.beginContent(entry);
            for (int index = 0; index < deltaCount; index++) {
                writeDelta(unusualShare, random, entry);
            }
            SizePrefix.endContent(entry, runOffset);
        }
        SizePrefix.endContent(entry, commandOffset);
    }

    private static void writeDelta(double unusualShare, SplittableRandom random, ByteWriter entry) {
        int prefixOffset = SizePrefix.beginContent(entry);
        if (random.nextDouble() < unusualShare) {
            random.ints(random.nextInt(1, 20)).forEach(entry::writeByte);
        } else {
            writeText(
                    createMerchant(random),
                    unusualShare,
                    random,
                    entry.writeByte(0).writeByte(14));
            writeNumber(unusualShare, random, entry);
            writeNumber(unusualShare, random, entry);
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    private static String createMerchant(SplittableRandom random) {
        return Long.toString(random.nextLong(4_000_000_000_000_000L, 5_000_000_000_000_000L));
    }

    private static void writeText(String usualText, double unusualShare, SplittableRandom random, ByteWriter entry) {
        PackedText.write(
                entry,
                random.nextDouble() < unusualShare ? "t".repeat(random.nextInt(1 << random.nextInt(12))) : usualText);
    }

    private static void writeNumber(double unusualShare, SplittableRandom random, ByteWriter entry) {
        entry.writeSignedVarLong(
                random.nextDouble() < unusualShare ? random.nextLong() >> random.nextInt(64) : random.nextInt(20_000));
    }
}
