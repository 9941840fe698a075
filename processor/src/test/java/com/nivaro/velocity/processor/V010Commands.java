package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.RequestFlags;

/** Writes commands as release 0.1.0 logged them, without the current encoders. */
final class V010Commands {
    private static final int APPEND_CODE = 1;
    private static final int DIGEST_CODE = 10;
    private static final int GUARDED_APPEND_CODE = 31;

    private V010Commands() {}

    /** Logs the append {@code request} as a new event, on a stream without key state. */
    static ByteWriter writeAppend(byte[] request, ByteWriter entry) {
        ByteReader reader = new ByteReader(request);
        int streamId = reader.readVarInt();
        int flags = reader.readByte();
        byte[] id = readText(reader);
        byte[] key = readText(reader);
        ByteWriter append =
                new ByteWriter().writeVarLong(streamId * 16L).writeBytes(id).writeBytes(key);
        append.writeByte(flags & 3);
        if ((flags & RequestFlags.HAS_TIME) != 0) {
            append.writeVarLong(reader.readVarLong());
        }
        ByteWriter command = new ByteWriter();
        boolean isGuarded = (flags & RequestFlags.HAS_DECISION) != 0;
        if (isGuarded) {
            ByteWriter body = new ByteWriter().writeVarLong(streamId).writeVarLong(reader.readVarLong());
            body.writeByte(0).writeBytes(key).writeBoolean(true).writeBytes(id).writeBytes(reader.readSizedBytes());
            command.writeSizedBytes(body.toByteArray()).writeBoolean(false);
        }
        command.writeBytes(append.toByteArray()).writeBytes(reader.readBytes(reader.getRemaining()));
        return entry.writeByte(isGuarded ? GUARDED_APPEND_CODE : APPEND_CODE).writeSizedBytes(command.toByteArray());
    }

    static ByteWriter writeDigest(long sampleOffset, long sampleValue, ByteWriter entry) {
        return entry.writeByte(DIGEST_CODE)
                .writeSizedBytes(new ByteWriter()
                        .writeVarLong(sampleOffset)
                        .writeLong(sampleValue)
                        .toByteArray());
    }

    private static byte[] readText(ByteReader reader) {
        return Requests.encodeText(PackedText.read(reader));
    }
}
