package com.nivaro.velocity.processor.expression;

/** Arithmetic and comparison on the {@code long} representation of {@code int}, {@code uint} and {@code double}. */
final class Numbers {
    /** The result of a comparison that involves NaN. It is positive, so that neither "less" nor "equal" holds. */
    static final int UNORDERED = 2;

    private Numbers() {}

    /** Returns whether an integer operation neither overflows nor divides by zero. */
    static boolean isDefined(Opcode opcode, ValueType type, long left, long right) {
        boolean isSigned = type == ValueType.INT;
        return switch (opcode) {
            case ADD ->
                isSigned
                        ? ((left ^ (left + right)) & (right ^ (left + right))) >= 0
                        : Long.compareUnsigned(left + right, left) >= 0;
            case SUBTRACT ->
                isSigned ? ((left ^ right) & (left ^ (left - right))) >= 0 : Long.compareUnsigned(left, right) >= 0;
            case MULTIPLY ->
                isSigned
                        ? Math.multiplyHigh(left, right) == (left * right) >> 63
                        : Math.unsignedMultiplyHigh(left, right) == 0;
            case DIVIDE -> right != 0 && !(isSigned && left == Long.MIN_VALUE && right == -1);
            default -> right != 0;
        };
    }

    /** The operation must be {@linkplain #isDefined defined}. */
    static long computeInteger(Opcode opcode, ValueType type, long left, long right) {
        return switch (opcode) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> type == ValueType.INT ? left / right : Long.divideUnsigned(left, right);
            default -> type == ValueType.INT ? left % right : Long.remainderUnsigned(left, right);
        };
    }

    static double computeDouble(Opcode opcode, double left, double right) {
        return switch (opcode) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            default -> left / right;
        };
    }

    static double toDouble(ValueType type, long value) {
        if (type == ValueType.DOUBLE) {
            return Double.longBitsToDouble(value);
        }
        // Halving keeps the lowest bit, so that the result is rounded once.
        return type == ValueType.UINT && value < 0 ? 2.0 * (double) (value >>> 1 | (value & 1)) : (double) value;
    }

    /** Returns -1, 0, 1 or {@link #UNORDERED}. As in CEL, an integer is rounded if it is compared with a double. */
    static int compareNumbers(
            ValueType leftType, long left, ValueType rightType, long right, boolean usesStandardComparisons) {
        if (leftType == ValueType.DOUBLE || rightType == ValueType.DOUBLE) {
            double leftDouble = toDouble(leftType, left);
            double rightDouble = toDouble(rightType, right);
            if (leftType != rightType && !usesStandardComparisons) {
                return Double.compare(leftDouble, rightDouble);
            }
            return leftDouble < rightDouble
                    ? -1
                    : leftDouble == rightDouble ? 0 : leftDouble > rightDouble ? 1 : UNORDERED;
        }
        boolean isLeftNegative = leftType == ValueType.INT && left < 0;
        boolean isRightNegative = rightType == ValueType.INT && right < 0;
        return isLeftNegative == isRightNegative ? Long.compareUnsigned(left, right) : isLeftNegative ? -1 : 1;
    }
}
