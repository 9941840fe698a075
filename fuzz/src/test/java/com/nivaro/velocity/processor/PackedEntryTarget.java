package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.packing.EntryUnpacker;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.HexFormat;
import java.util.List;

/** Unpacks a log entry. What is accepted must have the length that its header states. */
public final class PackedEntryTarget implements FuzzTarget {
    private final EntryUnpacker unpacker = new EntryUnpacker();

    @Override
    public List<byte[]> createSeeds() {
        return List.of(HexFormat.of()
                .parseHex("1500000000000080080102030405060708090e0211aa00b1b205c1c286010000000000000000"));
    }

    @Override
    public void runInput(byte[] input) {
        if (!EntryUnpacker.isPacked(input, 0)) {
            return;
        }
        int offset;
        try {
            offset = unpacker.unpackEntry(input, 0);
        } catch (MalformedDataException damage) {
            return;
        }
        assertThat(unpacker.getArray().length - offset).isEqualTo(LittleEndian.getInt(input, 0));
    }
}
