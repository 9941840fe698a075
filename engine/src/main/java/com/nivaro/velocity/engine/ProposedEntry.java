package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.AnswerSink;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Responses;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests behind the commands of one log entry, which it answers as they are applied. */
final class ProposedEntry implements AnswerSink {
    /** By command; null for a command that no client asked for. */
    private final List<@Nullable PendingWrite> writes;

    private final long index;
    private int commandIndex;
    private @Nullable ByteWriter openWriter;
    private int openPrefixOffset;

    ProposedEntry(long index, List<@Nullable PendingWrite> writes) {
        this.index = index;
        this.writes = writes;
    }

    long getIndex() {
        return index;
    }

    void forEachWrite(Consumer<PendingWrite> action) {
        for (PendingWrite write : writes) {
            if (write != null) {
                action.accept(write);
            }
        }
    }

    @Override
    public @Nullable ByteWriter beginAnswer() {
        PendingWrite write = writes.get(commandIndex++);
        if (write == null) {
            return null;
        }
        openWriter = write.request.beginResponse();
        openPrefixOffset = Responses.beginAnswer(openWriter, write.request.id());
        return openWriter;
    }

    @Override
    public void endAnswer() {
        Objects.requireNonNull(openWriter).endLengthPrefix(openPrefixOffset);
    }

    @Override
    public void refuse(ErrorCode code, String message) {
        Objects.requireNonNull(writes.get(commandIndex++)).request.refuse(code, message);
    }
}
