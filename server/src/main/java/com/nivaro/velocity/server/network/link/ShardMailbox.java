package com.nivaro.velocity.server.network.link;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries frames from any shard of a node to one of them. Like a peer link, it drops frames when it is full. */
public final class ShardMailbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardMailbox.class);
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    private final Executor receiverExecutor;
    private final Consumer<ByteReader> receiver;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final ByteReader frame = new ByteReader();

    public ShardMailbox(Executor receiverExecutor, Consumer<ByteReader> receiver) {
        this.receiverExecutor = receiverExecutor;
        this.receiver = receiver;
    }

    /** Sends the frames in {@code buffer}, and clears it. Thread-safe. */
    public void sendFrames(ByteWriter buffer) {
        if (queuedBytes.get() < MAX_QUEUED_BYTES) {
            byte[] frames = buffer.toByteArray();
            queuedBytes.addAndGet(frames.length);
            receiverExecutor.execute(() -> deliverFrames(frames));
        }
        buffer.clear();
    }

    private void deliverFrames(byte[] frames) {
        queuedBytes.addAndGet(-frames.length);
        ByteReader reader = new ByteReader(frames);
        while (reader.hasRemaining()) {
            reader.readFrame(frame);
            try {
                receiver.accept(frame);
            } catch (MalformedDataException exception) {
                // A shard forwards a peer's frame without validating its body.
                LOGGER.warn("dropping an invalid forwarded frame: {}", exception.getMessage());
            }
        }
    }
}
