package com.nivaro.velocity.processor.expression;

import com.nivaro.velocity.processor.expression.MemberValues.Presence;

/**
 * Evaluates expressions over one {@link MemberValues}. Confined to one thread.
 *
 * <p>Every value is a {@code long}: an integer, 0 or 1, the bits of a double, or a range in an arena. Only {@code
 * double(string)} allocates. An instruction that fails records the failure and yields 0, which is valid for every type,
 * so the instructions above it need no check.
 */
public final class Evaluator {
    private static final int MAX_READ_CHARACTER_COUNT = 32 * 1024;
    private static final int FAILURE_UNDEFINED = 1;
    private static final int FAILURE_EXPIRED = 2;

    private final MemberValues values;
    private final StringArena strings = new StringArena();
    private final CollectionArena collections = new CollectionArena(strings);
    private boolean usesV010Rules;
    private boolean usesStandardComparisons;
    private int failureBits;

    /** Whether the last result of {@link #evaluateBound} is only a lower bound. */
    private boolean isLowerBound;

    public Evaluator(MemberValues values) {
        this.values = values;
    }

    /**
     * Returns the result, which is meaningless if {@link #hasFailed}.
     *
     * @param usesV010Rules whether to compute what release 0.1.0 did: infinity and NaN are values, a capped count is
     *     exact, and {@code int(string)} accepts the digits of every script
     */
    public long evaluateExpression(Expression expression, boolean usesV010Rules) {
        this.usesV010Rules = usesV010Rules;
        failureBits = 0;
        long result = expression.linearForm == null ? LinearForm.UNKNOWN : expression.linearForm.evaluate(values);
        if (result != LinearForm.UNKNOWN) {
            return result;
        }
        strings.clear();
        collections.clear();
        return evaluate(expression.root);
    }

    /** Returns whether {@link #evaluateExpression} would yield true without a failure. It leaves {@link #hasFailed} undefined. */
    public boolean isSatisfied(Expression condition, boolean usesV010Rules) {
        MemberTest[] tests = condition.tests;
        if (tests == null) {
            return evaluateExpression(condition, usesV010Rules) != 0 && !hasFailed();
        }
        for (MemberTest test : tests) {
            if (!test.holdsFor(values)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Selects the rules of the next evaluations. Without them, as up to release 0.2.0, the double -0.0 is less than the
     * integer 0, strings are ordered by UTF-16 unit, and the cost of a string is that of the longest with its name.
     */
    public void setUsesStandardComparisons(boolean isEnabled) {
        usesStandardComparisons = isEnabled;
        collections.setUsesStandardComparisons(isEnabled);
    }

    public boolean hasFailed() {
        return failureBits != 0;
    }

    /** Returns whether the last evaluation failed on a member that is {@link Presence#EXPIRED}. */
    public boolean hasReadExpiredMember() {
        return (failureBits & FAILURE_EXPIRED) != 0;
    }

    /** Returns the last result, whose type must be a string. */
    public String createString(long result) {
        return strings.createString(result);
    }

    /**
     * Returns whether the strings that {@code expression} mentions have more than {@value #MAX_READ_CHARACTER_COUNT}
     * characters, counting each mention. Only string operations cost more than constant time.
     */
    public boolean exceedsCostLimit(Expression expression) {
        return expression.mentionsStrings && countMentionedCharacters(expression) > MAX_READ_CHARACTER_COUNT;
    }

    private long countMentionedCharacters(Expression expression) {
        long characterCount = 0;
        for (Member[] namesakes :
                usesStandardComparisons ? expression.exactStringMentions : expression.stringMentions) {
            int longestLength = 0;
            for (Member member : namesakes) {
                if (values.loadMember(member) == Presence.EXACT) {
                    strings.clear();
                    longestLength = Math.max(longestLength, Ranges.getLength(loadMember(member)));
                }
            }
            characterCount += longestLength;
        }
        return characterCount;
    }

    private long evaluate(Instruction instruction) {
        Instruction[] operands = instruction.operands;
        return switch (instruction.opcode) {
            case CONSTANT -> evaluateConstant(instruction);
            case MEMBER -> evaluateMember(instruction.getMember());
            case HAS_MEMBER -> toNumber(evaluatePresence(instruction.getMember()));
            case NOT -> evaluate(operands[0]) ^ 1;
            case AND -> evaluateChain(operands, 0);
            case OR -> evaluateChain(operands, 1);
            case CONDITIONAL -> evaluate(selectBranch(operands));
            case EQUALS, LESS, LESS_EQUALS -> evaluateComparison(instruction.opcode, operands[0], operands[1]);
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO ->
                computeArithmetic(instruction.opcode, instruction.type, evaluate(operands[0]), evaluate(operands[1]));
            case NEGATE, SIZE, TO_INT, TO_DOUBLE ->
                computeUnary(instruction.opcode, operands[0].type, evaluate(operands[0]));
            case CONTAINS, STARTS_WITH, ENDS_WITH ->
                toNumber(matchString(instruction.opcode, evaluate(operands[0]), evaluate(operands[1])));
            case LIST, MAP -> evaluateCollection(instruction);
            case RECORD -> evaluateRecord(operands);
            case IN -> toNumber(evaluateCellIndex(operands[1], operands[0]) != CollectionArena.NOT_FOUND);
            case INDEX -> evaluateIndex(instruction.type, operands[0], operands[1]);
        };
    }

    private long evaluateConstant(Instruction constant) {
        if (constant.type == ValueType.DOUBLE) {
            return encodeDouble(Double.longBitsToDouble(constant.number));
        }
        return constant.type.hasCharacters() ? strings.addString(constant.characters) : constant.number;
    }

    private long evaluateMember(Member member) {
        return switch (values.loadMember(member)) {
            case EXACT -> loadMember(member);
            case LOWER_BOUND -> usesV010Rules ? loadMember(member) : fail(FAILURE_UNDEFINED);
            case ABSENT -> fail(FAILURE_UNDEFINED);
            case EXPIRED -> fail(FAILURE_EXPIRED);
        };
    }

    private long loadMember(Member member) {
        return member.type() == ValueType.STRING ? strings.addText(values.openText(member)) : values.getNumber(member);
    }

    private boolean evaluatePresence(Member member) {
        Presence presence = values.loadMember(member);
        if (presence == Presence.EXPIRED) {
            fail(FAILURE_EXPIRED);
        }
        return presence != Presence.ABSENT;
    }

    /** An operand that yields {@code decisiveValue} cancels the failures of the others. */
    private long evaluateChain(Instruction[] operands, long decisiveValue) {
        int outerFailureBits = failureBits;
        int chainFailureBits = 0;
        for (Instruction operand : operands) {
            failureBits = 0;
            if (evaluate(operand) == decisiveValue && failureBits == 0) {
                failureBits = outerFailureBits;
                return decisiveValue;
            }
            chainFailureBits |= failureBits;
        }
        failureBits = outerFailureBits | chainFailureBits;
        return decisiveValue ^ 1;
    }

    private Instruction selectBranch(Instruction[] operands) {
        return evaluate(operands[0]) != 0 ? operands[1] : operands[2];
    }

    /** A lower bound may be compared only if every higher value gives the same result. */
    private long evaluateComparison(Opcode opcode, Instruction leftOperand, Instruction rightOperand) {
        long left = evaluateBound(leftOperand);
        boolean isLeftBound = isLowerBound;
        long right = evaluateBound(rightOperand);
        boolean isRightBound = isLowerBound;
        ValueType type = leftOperand.type;
        int order;
        if (type.isNumber() && rightOperand.type.isNumber()) {
            order = Numbers.compareNumbers(type, left, rightOperand.type, right, usesStandardComparisons);
        } else if (opcode == Opcode.EQUALS) {
            return toNumber(collections.areEqual(type, left, rightOperand.type, right));
        } else if (type == ValueType.STRING && usesStandardComparisons) {
            order = strings.compareCodePoints(left, right);
        } else {
            order = type.hasCharacters() ? strings.compareStrings(left, right) : Long.compare(left, right);
        }
        boolean result = opcode == Opcode.EQUALS ? order == 0 : opcode == Opcode.LESS ? order < 0 : order <= 0;
        boolean dependsOnLeft = isLeftBound && (opcode == Opcode.EQUALS ? order <= 0 : result);
        boolean dependsOnRight = isRightBound && (opcode == Opcode.EQUALS ? order >= 0 : !result);
        return dependsOnLeft || dependsOnRight ? fail(FAILURE_UNDEFINED) : toNumber(result);
    }

    /** Like {@link #evaluate}, but follows a capped count through the operations that cannot lower a result. */
    private long evaluateBound(Instruction instruction) {
        Instruction[] operands = instruction.operands;
        return switch (instruction.type.isNumber() && !usesV010Rules ? instruction.opcode : Opcode.CONSTANT) {
            case MEMBER -> {
                Member member = instruction.getMember();
                Presence presence = values.loadMember(member);
                isLowerBound = presence == Presence.LOWER_BOUND;
                yield isLowerBound || presence == Presence.EXACT ? loadMember(member) : evaluateMember(member);
            }
            case CONDITIONAL -> evaluateBound(selectBranch(operands));
            case TO_DOUBLE -> computeUnary(Opcode.TO_DOUBLE, operands[0].type, evaluateBound(operands[0]));
            case ADD, SUBTRACT, MULTIPLY, DIVIDE ->
                evaluateBoundArithmetic(instruction.opcode, instruction.type, operands);
            default -> {
                long value = evaluate(instruction);
                isLowerBound = false;
                yield value;
            }
        };
    }

    private long evaluateBoundArithmetic(Opcode opcode, ValueType type, Instruction[] operands) {
        long left = evaluateBound(operands[0]);
        boolean isLeftBound = isLowerBound;
        long right = evaluateBound(operands[1]);
        boolean isRightBound = isLowerBound;
        // The bits of a double are negative exactly if it has a minus sign.
        boolean keepsBound = switch (opcode) {
            case ADD -> true;
            case SUBTRACT -> !isRightBound;
            case MULTIPLY -> (!isLeftBound || right >= 0) && (!isRightBound || left >= 0);
            default -> !isRightBound && (!isLeftBound || right >= 0);
        };
        isLowerBound = isLeftBound || isRightBound;
        return keepsBound ? computeArithmetic(opcode, type, left, right) : fail(FAILURE_UNDEFINED);
    }

    private long computeArithmetic(Opcode opcode, ValueType type, long left, long right) {
        return switch (type) {
            case INT, UINT ->
                Numbers.isDefined(opcode, type, left, right)
                        ? Numbers.computeInteger(opcode, type, left, right)
                        : fail(FAILURE_UNDEFINED);
            case DOUBLE ->
                encodeDouble(
                        Numbers.computeDouble(opcode, Double.longBitsToDouble(left), Double.longBitsToDouble(right)));
            case LIST -> collections.concatenate(left, right);
            default -> strings.concatenate(left, right);
        };
    }

    private long computeUnary(Opcode opcode, ValueType type, long value) {
        return switch (opcode) {
            case NEGATE ->
                type == ValueType.INT
                        ? computeArithmetic(Opcode.SUBTRACT, type, 0, value)
                        : encodeDouble(-Double.longBitsToDouble(value));
            case SIZE ->
                type == ValueType.STRING
                        ? strings.countCodePoints(value)
                        : Ranges.getLength(value) / (type == ValueType.MAP ? 2 : 1);
            case TO_INT -> convertToInteger(type, value);
            default -> type == ValueType.STRING ? parseDouble(value) : encodeDouble(Numbers.toDouble(type, value));
        };
    }

    private long convertToInteger(ValueType type, long value) {
        if (type == ValueType.DOUBLE) {
            double number = Double.longBitsToDouble(value);
            return Math.abs(number) < 0x1p63 ? (long) number : fail(FAILURE_UNDEFINED);
        }
        if (type == ValueType.STRING) {
            return parseInteger(value);
        }
        return type == ValueType.UINT && value < 0 ? fail(FAILURE_UNDEFINED) : value;
    }

    /** Which characters beyond ASCII are digits depends on the JDK's Unicode version. */
    private long parseInteger(long string) {
        int length = Ranges.getLength(string);
        char sign = length == 0 ? '+' : strings.getCharacter(string, 0);
        int start = sign == '+' || sign == '-' ? 1 : 0;
        long value = start < length ? 0 : fail(FAILURE_UNDEFINED);
        for (int index = start; index < length; index++) {
            char character = strings.getCharacter(string, index);
            int digit = usesV010Rules ? Character.digit(character, 10) : character - '0';
            if (digit < 0 || digit > 9) {
                return fail(FAILURE_UNDEFINED);
            }
            value = computeArithmetic(Opcode.MULTIPLY, ValueType.INT, value, 10);
            value = computeArithmetic(sign == '-' ? Opcode.SUBTRACT : Opcode.ADD, ValueType.INT, value, digit);
        }
        return value;
    }

    /** The Java specification fixes the grammar and the rounding of {@link Double#parseDouble}. */
    private long parseDouble(long string) {
        try {
            return encodeDouble(Double.parseDouble(strings.createString(string)));
        } catch (NumberFormatException _) {
            return fail(FAILURE_UNDEFINED);
        }
    }

    private long encodeDouble(double value) {
        return usesV010Rules || Double.isFinite(value) ? Double.doubleToLongBits(value) : fail(FAILURE_UNDEFINED);
    }

    private boolean matchString(Opcode opcode, long whole, long part) {
        return switch (opcode) {
            case STARTS_WITH -> strings.matchesAt(whole, 0, part);
            case ENDS_WITH -> strings.matchesAt(whole, Ranges.getLength(whole) - Ranges.getLength(part), part);
            default -> strings.containsPart(whole, part);
        };
    }

    private long evaluateCollection(Instruction literal) {
        Instruction[] operands = literal.operands;
        int start = collections.reserveCells(operands.length);
        for (int index = 0; index < operands.length; index++) {
            collections.setCell(start + index, operands[index].type, evaluate(operands[index]));
        }
        long collection = Ranges.createRange(start, operands.length);
        return literal.type == ValueType.LIST || collections.hasValidKeys(collection)
                ? collection
                : fail(FAILURE_UNDEFINED);
    }

    private long evaluateRecord(Instruction[] accesses) {
        int start = collections.reserveCells(2 * accesses.length);
        int cell = start;
        for (Instruction access : accesses) {
            Member member = access.getMember();
            if (evaluatePresence(member)) {
                collections.setCell(cell++, ValueType.STRING, strings.addString(member.name()));
                collections.setCell(cell++, member.type(), evaluateMember(member));
            }
        }
        return Ranges.createRange(start, cell - start);
    }

    private long evaluateIndex(ValueType resultType, Instruction collection, Instruction key) {
        int cell;
        if (collection.type == ValueType.MAP) {
            cell = evaluateCellIndex(collection, key);
            cell += cell == CollectionArena.NOT_FOUND ? 0 : 1;
        } else {
            long list = evaluate(collection);
            long index = evaluate(key);
            boolean isInRange = index >= 0 && index < Ranges.getLength(list);
            cell = isInRange ? Ranges.getStart(list) + (int) index : CollectionArena.NOT_FOUND;
        }
        return cell != CollectionArena.NOT_FOUND && collections.getType(cell) == resultType
                ? collections.getValue(cell)
                : fail(FAILURE_UNDEFINED);
    }

    private int evaluateCellIndex(Instruction collection, Instruction element) {
        long range = evaluate(collection);
        return collections.findCell(
                collection.type,
                range == Instruction.NULL ? fail(FAILURE_UNDEFINED) : range,
                element.type,
                evaluate(element));
    }

    private long fail(int failureBit) {
        failureBits |= failureBit;
        return 0;
    }

    private static long toNumber(boolean value) {
        return value ? 1 : 0;
    }
}
