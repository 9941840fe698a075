package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of the checkpoint transfer protocol in {@code docs/internals/storage.md}: checksummed messages over a byte stream. */
public final class TransferStream {
    public static final int VERSION = 1;
    static final int BLOCK_BYTES = Pacer.STEP_BYTES;

    private static final Logger LOGGER = LoggerFactory.getLogger(TransferStream.class);
    private static final int MAX_MESSAGE_BYTES = 16 << 20;
    private static final byte DAMAGE_REPORT = 2;

    private final DataInputStream input;
    private final DataOutputStream output;
    private byte[] blockBuffer = {};

    public TransferStream(InputStream input, OutputStream output) {
        this.input = new DataInputStream(new BufferedInputStream(input));
        this.output = new DataOutputStream(new BufferedOutputStream(output));
    }

    /** Returns the buffer for one block of a file. An array per block would keep the garbage collector running. */
    byte[] getBlockBuffer() {
        if (blockBuffer.length == 0) {
            blockBuffer = new byte[BLOCK_BYTES];
        }
        return blockBuffer;
    }

    public void sendMessage(byte[] message) throws IOException {
        sendMessage(message, message.length);
    }

    void sendMessage(byte[] message, int length) throws IOException {
        output.writeInt(length);
        output.writeInt(Hashes.computeCrc32c(message, length));
        output.write(message, 0, length);
        output.flush();
    }

    /** Sends content of any size, also none. */
    void sendParts(ByteWriter content) throws IOException {
        for (int offset = 0; offset < content.getSize(); offset += BLOCK_BYTES) {
            sendBoolean(true);
            sendMessage(
                    Arrays.copyOfRange(content.getArray(), offset, Math.min(content.getSize(), offset + BLOCK_BYTES)));
        }
        sendBoolean(false);
    }

    byte[] receiveParts() throws IOException {
        var content = new ByteWriter();
        while (receiveBoolean()) {
            content.writeBytes(receiveMessage());
        }
        return content.toByteArray();
    }

    void sendBoolean(boolean value) throws IOException {
        sendMessage(new ByteWriter().writeBoolean(value).toByteArray());
    }

    /** The sender may have timed out during the verification, which does not change the result. */
    public void reportResult(boolean isIntact) {
        try {
            sendBoolean(isIntact);
        } catch (IOException failure) {
            LOGGER.debug("Cannot report isIntact={} to the sender", isIntact, failure);
        }
    }

    /** Ends a transfer whose files have arrived damaged. The sender either offers the next file or awaits the result. */
    void reportDamage(boolean isFileOffered) {
        if (!isFileOffered) {
            reportResult(false);
            return;
        }
        try {
            receiveMessage();
            sendMessage(new byte[] {DAMAGE_REPORT});
        } catch (IOException failure) {
            LOGGER.debug("Cannot report damage to the sender", failure);
        }
    }

    public byte[] receiveMessage() throws IOException {
        int length = input.readInt();
        if (length < 1 || length > MAX_MESSAGE_BYTES) {
            throw new IOException("transfer message length=%s is outside 1 to %s".formatted(length, MAX_MESSAGE_BYTES));
        }
        return receiveContent(new byte[length], length);
    }

    /** Returns the {@link #getBlockBuffer} with the next message, which must have {@code expectedLength} bytes. */
    byte[] receiveBlock(int expectedLength) throws IOException {
        int length = input.readInt();
        if (length != expectedLength) {
            throw new MalformedDataException("a block has length=%s, expected %s".formatted(length, expectedLength));
        }
        return receiveContent(getBlockBuffer(), length);
    }

    private byte[] receiveContent(byte[] message, int length) throws IOException {
        int checksum = input.readInt();
        input.readFully(message, 0, length);
        if (checksum != Hashes.computeCrc32c(message, length)) {
            throw new IOException("transfer message of length=%s fails its checksum".formatted(length));
        }
        return message;
    }

    public boolean receiveBoolean() throws IOException {
        return new ByteReader(receiveMessage()).readBoolean();
    }

    /** Returns whether the receiver has the block that was offered. */
    boolean receivePresence() throws IOException {
        byte[] message = receiveMessage();
        if (message[0] == DAMAGE_REPORT) {
            throw new DamagedStoreException("the receiver of a transfer has found a wrong checksum");
        }
        return new ByteReader(message).readBoolean();
    }
}
