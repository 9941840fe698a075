package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the commands of one type, in the two passes of {@link EntryApplier}. */
public interface CommandHandler {
    /** The first pass, in which earlier commands of the entry may still be pending. */
    default void scheduleCommand(ByteReader body, StepGroup group) {
        group.addCommand();
    }

    /**
     * The second pass, in which every earlier command has been applied and this one has taken its offset.
     *
     * @param sink gets exactly one answer or refusal, unless it is null
     */
    void applyCommand(ByteReader body, @Nullable AnswerSink sink);

    /** Returns a handler that applies {@code effect} to the body, and whose answer is empty. */
    static CommandHandler fromEffect(Consumer<ByteReader> effect) {
        return (body, sink) -> {
            effect.accept(body);
            AnswerSink.writeEmptyAnswer(sink);
        };
    }

    /** Returns the handler of a command that precedes the others of its entry, has no answer and is no step of a group. */
    static CommandHandler fromActivation(Runnable effect) {
        return new CommandHandler() {
            @Override
            public void scheduleCommand(ByteReader body, StepGroup group) {
                applyCommand(body, null);
            }

            @Override
            public void applyCommand(ByteReader body, @Nullable AnswerSink sink) {
                effect.run();
            }
        };
    }

    /** Returns a handler that has its whole effect in the first pass, and whose answer is empty. */
    static CommandHandler fromFirstPass(BiConsumer<ByteReader, StepGroup> effect) {
        return new CommandHandler() {
            @Override
            public void scheduleCommand(ByteReader body, StepGroup group) {
                effect.accept(body, group);
                group.addCommand();
            }

            @Override
            public void applyCommand(ByteReader body, @Nullable AnswerSink sink) {
                AnswerSink.writeEmptyAnswer(sink);
            }
        };
    }
}
