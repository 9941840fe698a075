package com.nivaro.velocity.processor.expression;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node of a compiled expression. Immutable.
 *
 * <p>The encoding is the {@code u8} opcode and the {@code u8} type, and then a {@code signed} number or a list of
 * {@code var} UTF-16 units for a constant, the {@code u8} variable and the {@code string} name for a member, or else
 * the list of operands.
 */
public final class Instruction {
    /** The value of {@code null}, whose type is {@link ValueType#MAP}. */
    public static final long NULL = -1;

    private static final int MAX_DEPTH = 1024;

    final Opcode opcode;
    final ValueType type;
    final Instruction[] operands;
    final long number;
    final String characters;
    private final @Nullable Member member;

    private Instruction(
            Opcode opcode,
            ValueType type,
            List<Instruction> operands,
            long number,
            String characters,
            @Nullable Member member) {
        this.opcode = opcode;
        this.type = type;
        this.operands = operands.toArray(Instruction[]::new);
        this.number = number;
        this.characters = characters;
        this.member = member;
        if (!Signatures.isValid(this)) {
            throw new MalformedDataException("instruction %s of type=%s is invalid for operands of types=%s"
                    .formatted(
                            opcode,
                            type,
                            operands.stream().map(Instruction::getType).toList()));
        }
    }

    /** {@code number} is an integer, 0 or 1 for a boolean, the bits of a double, or {@link #NULL}. */
    public static Instruction createConstant(ValueType type, long number) {
        return new Instruction(Opcode.CONSTANT, type, List.of(), number, "", null);
    }

    /** {@link ValueType#BYTES} have one character per byte. */
    public static Instruction createConstant(ValueType type, String characters) {
        return new Instruction(Opcode.CONSTANT, type, List.of(), 0, characters, null);
    }

    /** {@code opcode} is {@link Opcode#MEMBER} or {@link Opcode#HAS_MEMBER}. */
    public static Instruction createAccess(Opcode opcode, Member member) {
        return new Instruction(
                opcode, opcode == Opcode.MEMBER ? member.type() : ValueType.BOOL, List.of(), 0, "", member);
    }

    public static Instruction createOperation(Opcode opcode, ValueType type, List<Instruction> operands) {
        return new Instruction(opcode, type, operands, 0, "", null);
    }

    public Opcode getOpcode() {
        return opcode;
    }

    public ValueType getType() {
        return type;
    }

    public List<Instruction> getOperands() {
        return List.of(operands);
    }

    public Member getMember() {
        return Objects.requireNonNull(member);
    }

    boolean hasMember() {
        return member != null;
    }

    /** Returns this instruction and all below it. */
    List<Instruction> listInstructions() {
        List<Instruction> instructions = new ArrayList<>(List.of(this));
        for (int index = 0; index < instructions.size(); index++) {
            instructions.addAll(instructions.get(index).getOperands());
        }
        return instructions;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        write(writer);
        return writer.toByteArray();
    }

    static Instruction read(ByteReader reader, List<Member> members, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedDataException("an expression is nested more than %s deep".formatted(MAX_DEPTH));
        }
        Opcode opcode = reader.readEnum(Opcode.class);
        ValueType type = reader.readEnum(ValueType.class);
        if (opcode == Opcode.CONSTANT) {
            return type.hasCharacters()
                    ? createConstant(type, readCharacters(reader))
                    : createConstant(type, reader.readSignedVarLong());
        }
        if (opcode == Opcode.MEMBER || opcode == Opcode.HAS_MEMBER) {
            return new Instruction(opcode, type, List.of(), 0, "", readMember(reader, members));
        }
        List<Instruction> operands = new ArrayList<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            operands.add(read(reader, members, depth + 1));
        }
        return createOperation(opcode, type, operands);
    }

    private void write(ByteWriter writer) {
        writer.writeEnum(opcode).writeEnum(type);
        if (member != null) {
            writer.writeEnum(member.variable()).writeString(member.name());
        } else if (opcode != Opcode.CONSTANT) {
            writer.writeList(getOperands(), Instruction::write);
        } else if (type.hasCharacters()) {
            writer.writeVarLong(characters.length());
            characters.chars().forEach(writer::writeVarLong);
        } else {
            writer.writeSignedVarLong(number);
        }
    }

    private static String readCharacters(ByteReader reader) {
        char[] characters = new char[reader.readCount()];
        for (int index = 0; index < characters.length; index++) {
            characters[index] = (char) reader.readVarInt();
        }
        return new String(characters);
    }

    private static Member readMember(ByteReader reader, List<Member> members) {
        Member.Variable variable = reader.readEnum(Member.Variable.class);
        String name = reader.readString();
        return members.stream()
                .filter(member -> member.variable() == variable && member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new MalformedDataException(
                        "an expression reads %s.%s, which is not declared".formatted(variable.getSourceName(), name)));
    }
}
