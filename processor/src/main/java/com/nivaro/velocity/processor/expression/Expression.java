package com.nivaro.velocity.processor.expression;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression. Equality is by meaning: whitespace, quotes, parentheses, the order of the operands of {@code
 * &&}, {@code ||} and {@code ==}, and the order of a list after {@code in} make no difference. Members are compared by
 * name, so expressions of different schema versions are comparable. Immutable.
 */
public final class Expression {
    final Instruction root;

    /** For each mention of a string member, the string members of all variables that have its name. */
    final Member[][] stringMentions;

    /** For each mention of a string member, that member alone. */
    final Member[][] exactStringMentions;

    final boolean mentionsStrings;

    /** Null unless the expression is a conjunction of such tests. */
    final MemberTest @Nullable [] tests;

    /** Null unless the expression has that form. */
    final @Nullable LinearForm linearForm;

    private final List<Member> readMembers;
    private final byte[] encoding;

    private Expression(Instruction root, List<Member> members) {
        this.root = root;
        encoding = root.encode();
        tests = MemberTest.matchConjunction(root);
        linearForm = LinearForm.match(root);
        List<Instruction> accesses =
                root.listInstructions().stream().filter(Instruction::hasMember).toList();
        readMembers = accesses.stream().map(Instruction::getMember).distinct().toList();
        exactStringMentions = accesses.stream()
                .filter(access -> access.type == ValueType.STRING)
                .map(access -> new Member[] {access.getMember()})
                .toArray(Member[][]::new);
        mentionsStrings = exactStringMentions.length > 0;
        stringMentions = accesses.stream()
                .filter(access -> access.type == ValueType.STRING)
                .map(access -> members.stream()
                        .filter(member -> member.type() == ValueType.STRING
                                && member.name().equals(access.getMember().name()))
                        .toArray(Member[]::new))
                .toArray(Member[][]::new);
    }

    /** {@code members} are all that the expression could have read. */
    public static Expression create(Instruction root, List<Member> members) {
        return new Expression(CanonicalForm.rewriteInstruction(root), members);
    }

    /** Throws {@link MalformedDataException} unless the input is a well-typed expression over {@code members}. */
    public static Expression read(ByteReader reader, List<Member> members, ValueType resultType) {
        Instruction root = Instruction.read(reader, members, 0);
        if (root.type != resultType) {
            throw new MalformedDataException("an expression has type=%s; expected %s".formatted(root.type, resultType));
        }
        return new Expression(root, members);
    }

    public void write(ByteWriter writer) {
        writer.writeBytes(encoding);
    }

    public Instruction getRoot() {
        return root;
    }

    /** Returns tests that all hold exactly if {@link Evaluator#isSatisfied}, or none if the expression has no such form. */
    public List<MemberTest> listTests() {
        return tests == null ? List.of() : List.of(tests);
    }

    /** Returns the terms whose sum is the value, or none if the expression has no such form. */
    public List<LinearForm.Term> listTerms() {
        return linearForm == null ? List.of() : linearForm.listTerms();
    }

    /** Returns the members of {@code variable} whose value or presence the expression reads. */
    public List<Member> listMembers(Member.Variable variable) {
        return readMembers.stream()
                .filter(member -> member.variable() == variable)
                .toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Expression expression && Arrays.equals(encoding, expression.encoding);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoding);
    }
}
