package com.nivaro.velocity.processor.expression;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of one member with a constant. Most filters are one of these or a conjunction of several, which takes a
 * sixth of the time of their instructions. A test of an absent member does not hold, also if it is negated.
 */
public final class MemberTest {
    private final Member member;
    private final long min;
    private final long max;

    /** The {@code text} encoding that the member equals, or null if it is a number from {@link #min} to {@link #max}. */
    private final byte @Nullable [] text;

    private final boolean isNegated;

    private MemberTest(Member member, long min, long max, byte @Nullable [] text, boolean isNegated) {
        this.member = member;
        this.min = min;
        this.max = max;
        this.text = text;
        this.isNegated = isNegated;
    }

    /** Returns tests that all hold exactly if {@code condition} is true without a failure, or null if it has no such form. */
    static MemberTest @Nullable [] matchConjunction(Instruction condition) {
        List<MemberTest> tests = new ArrayList<>();
        for (Instruction term : condition.opcode == Opcode.AND ? condition.getOperands() : List.of(condition)) {
            MemberTest test = term.opcode == Opcode.NOT ? matchTerm(term.operands[0], true) : matchTerm(term, false);
            if (test == null || test.member.variable() == Member.Variable.AGGREGATES) {
                return null;
            }
            tests.add(test);
        }
        return tests.toArray(MemberTest[]::new);
    }

    public Member getMember() {
        return member;
    }

    /** Returns the {@code text} encoding that the member must equal, or null if it is an integer or a boolean. */
    public byte @Nullable [] findText() {
        return text;
    }

    public long getMin() {
        return min;
    }

    public long getMax() {
        return max;
    }

    public boolean isNegated() {
        return isNegated;
    }

    /** {@code number} is the value of a numeric member that is present. */
    public boolean holdsForNumber(long number) {
        return (number >= min && number <= max) != isNegated;
    }

    boolean holdsFor(MemberValues values) {
        if (values.loadMember(member) != MemberValues.Presence.EXACT) {
            return false;
        }
        if (text == null) {
            return holdsForNumber(values.getNumber(member));
        }
        // The encoding begins with its length, so no text is a prefix of another.
        ByteReader reader = values.openText(member);
        int start = reader.getOffset();
        int end = start + Math.min(text.length, reader.getRemaining());
        return Arrays.equals(text, 0, text.length, reader.getArray(), start, end) != isNegated;
    }

    private static @Nullable MemberTest matchTerm(Instruction term, boolean isNegated) {
        if (term.opcode == Opcode.MEMBER && term.type == ValueType.BOOL) {
            return new MemberTest(term.getMember(), 0, 0, null, !isNegated);
        }
        if (term.opcode != Opcode.EQUALS && term.opcode != Opcode.LESS && term.opcode != Opcode.LESS_EQUALS) {
            return null;
        }
        boolean isMemberFirst = term.operands[0].opcode == Opcode.MEMBER;
        Instruction access = term.operands[isMemberFirst ? 0 : 1];
        Instruction constant = term.operands[isMemberFirst ? 1 : 0];
        if (access.opcode != Opcode.MEMBER || constant.opcode != Opcode.CONSTANT || access.type != constant.type) {
            return null;
        }
        if (access.type == ValueType.INT) {
            return createRangeTest(term.opcode, access.getMember(), constant.number, isMemberFirst, isNegated);
        }
        if (access.type != ValueType.STRING
                || term.opcode != Opcode.EQUALS
                || !StandardCharsets.UTF_8.newEncoder().canEncode(constant.characters)) {
            return null;
        }
        ByteWriter text = new ByteWriter();
        PackedText.write(text, constant.characters);
        return new MemberTest(access.getMember(), 0, 0, text.toByteArray(), isNegated);
    }

    /** {@code a < b} is the negation of {@code b <= a}. */
    private static MemberTest createRangeTest(
            Opcode opcode, Member member, long constant, boolean isMemberFirst, boolean isNegated) {
        if (opcode == Opcode.EQUALS) {
            return new MemberTest(member, constant, constant, null, isNegated);
        }
        boolean isStrict = opcode == Opcode.LESS;
        return isMemberFirst != isStrict
                ? new MemberTest(member, Long.MIN_VALUE, constant, null, isNegated != isStrict)
                : new MemberTest(member, constant, Long.MAX_VALUE, null, isNegated != isStrict);
    }
}
