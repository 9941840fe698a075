package com.nivaro.velocity.processor.expression;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chain of integer members and constants that are added or subtracted, a comparison of two chains, or a boolean member or its negation. Most limits and
 * values have this form. It yields a result only in the plain case, and leaves every other to the instructions.
 */
public final class LinearForm {
    /** Stands for no result. A chain that has this value merely takes the slower path. */
    public static final long UNKNOWN = Long.MIN_VALUE;

    /** {@code member} is null for a constant. */
    public record Term(@Nullable Member member, long constant, boolean isSubtracted) {}

    private final Term[] left;

    /** Null unless the form is a comparison. */
    private final Term @Nullable [] right;

    private final boolean holdsIfLess;
    private final boolean holdsIfEqual;

    private LinearForm(Term[] left, Term @Nullable [] right, Opcode opcode) {
        this.left = left;
        this.right = right;
        holdsIfLess = opcode != Opcode.EQUALS;
        holdsIfEqual = opcode != Opcode.LESS;
    }

    /** Returns null if {@code root} has another form. */
    static @Nullable LinearForm match(Instruction root) {
        if (isFlag(root) || (root.opcode == Opcode.NOT && isFlag(root.operands[0]))) {
            boolean isNegated = root.opcode == Opcode.NOT;
            Term[] flag = {new Term((isNegated ? root.operands[0] : root).getMember(), 0, false)};
            return new LinearForm(flag, new Term[] {new Term(null, isNegated ? 0 : 1, false)}, Opcode.EQUALS);
        }
        if (root.opcode != Opcode.EQUALS && root.opcode != Opcode.LESS && root.opcode != Opcode.LESS_EQUALS) {
            Term[] chain = matchChain(root);
            return chain == null ? null : new LinearForm(chain, null, root.opcode);
        }
        Term[] left = matchChain(root.operands[0]);
        Term[] right = matchChain(root.operands[1]);
        return left == null || right == null ? null : new LinearForm(left, right, root.opcode);
    }

    /** Returns {@link #UNKNOWN} if an operand is that, or the result overflows. */
    public static long addTerm(long sum, long value, boolean isSubtracted) {
        long addend = isSubtracted ? -value : value;
        long next = sum + addend;
        return sum == UNKNOWN || value == UNKNOWN || ((sum ^ next) & (addend ^ next)) < 0 ? UNKNOWN : next;
    }

    /** Returns the terms of a chain, or none for a comparison. */
    List<Term> listTerms() {
        return right == null ? List.of(left) : List.of();
    }

    /** Returns {@link #UNKNOWN} if a member is not exact or a step overflows. */
    long evaluate(MemberValues values) {
        long leftSum = sumTerms(left, values);
        if (right == null || leftSum == UNKNOWN) {
            return leftSum;
        }
        long rightSum = sumTerms(right, values);
        if (rightSum == UNKNOWN) {
            return UNKNOWN;
        }
        return (leftSum < rightSum ? holdsIfLess : leftSum == rightSum && holdsIfEqual) ? 1 : 0;
    }

    private static boolean isFlag(Instruction instruction) {
        return instruction.opcode == Opcode.MEMBER && instruction.type == ValueType.BOOL;
    }

    private static long sumTerms(Term[] terms, MemberValues values) {
        long sum = 0;
        for (Term term : terms) {
            long value = term.member == null ? term.constant : values.findExactNumber(term.member);
            sum = addTerm(sum, value, term.isSubtracted);
            if (sum == UNKNOWN) {
                break;
            }
        }
        return sum;
    }

    private static Term @Nullable [] matchChain(Instruction chain) {
        List<Term> terms = new ArrayList<>();
        for (Instruction rest = chain; ; rest = rest.operands[0]) {
            boolean isOperation = rest.opcode == Opcode.ADD || rest.opcode == Opcode.SUBTRACT;
            Instruction operand = isOperation ? rest.operands[1] : rest;
            if (operand.type != ValueType.INT
                    || (operand.opcode != Opcode.MEMBER && operand.opcode != Opcode.CONSTANT)) {
                return null;
            }
            terms.addFirst(new Term(
                    operand.hasMember() ? operand.getMember() : null, operand.number, rest.opcode == Opcode.SUBTRACT));
            if (!isOperation) {
                return terms.toArray(Term[]::new);
            }
        }
    }
}
