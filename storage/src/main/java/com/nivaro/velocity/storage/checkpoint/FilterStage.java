package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The durable form of one Bloom filter of a {@link KeyFilter}: an image of its bits, and logs of the key hashes that
 * were added after that image.
 *
 * @param imageSequence the checkpoint that wrote the image, or 0 if there is none
 * @param loggedKeyCount the part of {@code keyCount} that is in the logs
 */
record FilterStage(int lineCount, long keyCount, long imageSequence, long loggedKeyCount, List<Long> logSequences) {
    /** Keeps a filter within 1 GiB. */
    static final int MAX_LINE_COUNT = 1 << 24;

    String getImageName(int stageIndex) {
        return "filter-" + stageIndex + "-" + imageSequence;
    }

    static String getLogName(long sequence) {
        return "hashes-" + sequence;
    }

    List<String> listFileNames(int stageIndex) {
        List<String> names = new ArrayList<>();
        if (imageSequence != 0) {
            names.add(getImageName(stageIndex));
        }
        logSequences.forEach(sequence -> names.add(getLogName(sequence)));
        return names;
    }

    void writeTo(ByteWriter out) {
        out.writeVarLong(lineCount)
                .writeVarLong(keyCount)
                .writeVarLong(imageSequence)
                .writeVarLong(loggedKeyCount);
        out.writeList(logSequences, (sequence, _) -> out.writeVarLong(sequence));
    }

    static FilterStage readFrom(ByteReader in) {
        int lineCount = in.readVarInt();
        if (lineCount < 1 || lineCount > MAX_LINE_COUNT) {
            throw new MalformedDataException("lineCount=%s is outside 1 to %s".formatted(lineCount, MAX_LINE_COUNT));
        }
        return new FilterStage(
                lineCount, in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readList(ByteReader::readVarLong));
    }
}
