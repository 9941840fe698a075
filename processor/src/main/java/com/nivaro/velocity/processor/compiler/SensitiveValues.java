package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Instruction;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.Opcode;
import com.nivaro.velocity.processor.expression.ValueType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds uses of a sensitive value that would test its hash. A hash can only be compared with another hash for equality,
 * or be stored in a sensitive field. No message quotes a literal, which may be a card number.
 */
final class SensitiveValues {
    private static final String TEST_MESSAGE = " is sensitive, so an expression sees only its hash, which can only be"
            + " compared with another sensitive value by ==, != or in. Send a property such as a card's prefix in a"
            + " field of its own, and keep a block list in a state field that a decision with target: key sets";
    private static final String COPY_MESSAGE =
            " is sensitive, so it can be stored only in a field that is declared with sensitive: true";
    private static final String CLEAR_VALUE_MESSAGE =
            "the field is sensitive, so its value must come from a sensitive field, parameter or aggregate";

    private @Nullable Member misusedMember;

    private SensitiveValues() {}

    /** Returns the message for the first misuse. */
    static Optional<String> findMisuse(Expression expression, boolean isResultSensitive) {
        SensitiveValues search = new SensitiveValues();
        Optional<Member> source = search.traceSource(expression.getRoot());
        if (search.misusedMember != null) {
            return Optional.of(search.misusedMember + TEST_MESSAGE);
        }
        if (isResultSensitive) {
            return source.isPresent() ? Optional.empty() : Optional.of(CLEAR_VALUE_MESSAGE);
        }
        return source.map(member -> member + COPY_MESSAGE);
    }

    /** Returns a sensitive member if the result is a hash or a list of hashes. */
    private Optional<Member> traceSource(Instruction instruction) {
        if (instruction.getOpcode() == Opcode.MEMBER) {
            return Optional.of(instruction.getMember()).filter(Member::isSensitive);
        }
        List<Optional<Member>> sources =
                instruction.getOperands().stream().map(this::traceSource).toList();
        List<Optional<Member>> peers = switch (instruction.getOpcode()) {
            case EQUALS, IN, LIST -> sources;
            case CONDITIONAL -> sources.subList(1, sources.size());
            case INDEX -> sources.getLast().isEmpty() ? sources.subList(0, 1) : sources;
            default -> List.of(Optional.empty());
        };
        Optional<Member> source = sources.stream().flatMap(Optional::stream).findFirst();
        if (misusedMember == null && peers.stream().anyMatch(Optional::isEmpty)) {
            misusedMember = source.orElse(null);
        }
        return instruction.getType() == ValueType.BOOL ? Optional.empty() : source;
    }
}
