package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The random secret that names one attempt at a backup, and authorizes the download of its files. */
public record BackupTicket(long highBits, long lowBits) {
    public static BackupTicket read(ByteReader reader) {
        return new BackupTicket(reader.readLong(), reader.readLong());
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeLong(highBits).writeLong(lowBits);
    }

    @Override
    public String toString() {
        return "BackupTicket[redacted]";
    }
}
