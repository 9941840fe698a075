package com.nivaro.velocity.simulator.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * One direction of a connection. A write neither waits nor fails, so what the two threads read does not depend on their
 * timing. It holds at most the files of one checkpoint.
 */
final class BytePipe extends OutputStream {
    private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();
    private long remainingBytes;

    /** The stream ends after {@code maxByteCount} bytes. */
    BytePipe(long maxByteCount) {
        remainingBytes = maxByteCount;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        int byteCount = (int) Math.min(length, remainingBytes);
        remainingBytes -= byteCount;
        if (byteCount > 0) {
            chunks.add(Arrays.copyOfRange(source, offset, offset + byteCount));
        }
        if (remainingBytes == 0) {
            close();
        }
    }

    @Override
    public void close() {
        chunks.add(new byte[0]);
    }

    InputStream openInput() {
        return new InputStream() {
            private InputStream chunk = InputStream.nullInputStream();
            private boolean hasEnded;

            @Override
            public int read() throws IOException {
                byte[] value = new byte[1];
                return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                if (chunk.available() == 0 && !hasEnded) {
                    chunk = new ByteArrayInputStream(takeChunk());
                    hasEnded = chunk.available() == 0;
                }
                return chunk.read(target, offset, length);
            }
        };
    }

    private byte[] takeChunk() throws InterruptedIOException {
        try {
            return chunks.take();
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
