package com.nivaro.velocity.processor.expression;

import java.util.Arrays;

/**
 * The lists and maps of one evaluation. Each is a {@link Ranges range} of typed cells, and is valid until {@link
 * #clear}. A map has keys and values in turn. An expression is short, so searches are linear.
 */
final class CollectionArena {
    static final int NOT_FOUND = -1;

    private final StringArena strings;
    private ValueType[] types = new ValueType[64];
    private long[] values = new long[64];
    private int size;
    private boolean usesStandardComparisons;

    CollectionArena(StringArena strings) {
        this.strings = strings;
    }

    /** See {@link Evaluator#setUsesStandardComparisons}. */
    void setUsesStandardComparisons(boolean isEnabled) {
        usesStandardComparisons = isEnabled;
    }

    void clear() {
        size = 0;
    }

    /** Returns the first of {@code count} new cells. */
    int reserveCells(int count) {
        if (size + count > values.length) {
            types = Arrays.copyOf(types, 2 * (size + count));
            values = Arrays.copyOf(values, types.length);
        }
        size += count;
        return size - count;
    }

    void setCell(int cell, ValueType type, long value) {
        types[cell] = type;
        values[cell] = value;
    }

    ValueType getType(int cell) {
        return types[cell];
    }

    long getValue(int cell) {
        return values[cell];
    }

    long concatenate(long left, long right) {
        int length = Ranges.getLength(left) + Ranges.getLength(right);
        int start = reserveCells(length);
        copyCells(left, start);
        copyCells(right, start + Ranges.getLength(left));
        return Ranges.createRange(start, length);
    }

    /** Returns the cell of the list's element or the map's key that equals {@code value}, or {@link #NOT_FOUND}. */
    int findCell(ValueType collectionType, long collection, ValueType type, long value) {
        if (collectionType == ValueType.MAP && type == ValueType.DOUBLE) {
            return findIntegerKey(collection, Double.longBitsToDouble(value));
        }
        int step = collectionType == ValueType.MAP ? 2 : 1;
        for (int cell = Ranges.getStart(collection); cell < Ranges.getEnd(collection); cell += step) {
            // CEL finds NaN in a list, although NaN does not equal itself.
            if ((type == types[cell] && value == values[cell]) || areEqual(type, value, types[cell], values[cell])) {
                return cell;
            }
        }
        return NOT_FOUND;
    }

    /** Returns whether the keys are distinct integers, booleans or strings. */
    boolean hasValidKeys(long map) {
        for (int cell = Ranges.getStart(map); cell < Ranges.getEnd(map); cell += 2) {
            boolean hasKeyType = switch (types[cell]) {
                case BOOL, INT, UINT, STRING -> true;
                case DOUBLE, BYTES, TYPE, LIST, MAP -> false;
            };
            if (!hasKeyType || findCell(ValueType.MAP, map, types[cell], values[cell]) != cell) {
                return false;
            }
        }
        return true;
    }

    /** Compares values of any types. Numbers of different types can be equal. */
    boolean areEqual(ValueType leftType, long left, ValueType rightType, long right) {
        if (leftType.isNumber() && rightType.isNumber()) {
            return Numbers.compareNumbers(leftType, left, rightType, right, usesStandardComparisons) == 0;
        }
        if (leftType != rightType) {
            return false;
        }
        if (leftType == ValueType.BOOL || left == Instruction.NULL || right == Instruction.NULL) {
            return left == right;
        }
        return Ranges.getLength(left) == Ranges.getLength(right)
                && (leftType.isCollection()
                        ? haveEqualCells(leftType, left, right)
                        : strings.compareStrings(left, right) == 0);
    }

    /** Unlike a comparison, a lookup does not round the keys to doubles. */
    private int findIntegerKey(long map, double key) {
        if (key != Math.rint(key) || key < -0x1p63 || key >= 0x1p64) {
            return NOT_FOUND;
        }
        return key < 0x1p63
                ? findCell(ValueType.MAP, map, ValueType.INT, (long) key)
                : findCell(ValueType.MAP, map, ValueType.UINT, (long) (key - 0x1p64));
    }

    private boolean haveEqualCells(ValueType type, long left, long right) {
        for (int index = 0; index < Ranges.getLength(left); index++) {
            int leftCell = Ranges.getStart(left) + index;
            int rightCell = Ranges.getStart(right) + index;
            if (type == ValueType.MAP) {
                int keyCell = findCell(type, right, types[leftCell], values[leftCell]);
                if (keyCell == NOT_FOUND) {
                    return false;
                }
                rightCell = keyCell + 1;
                leftCell++;
                index++;
            }
            if (!areEqual(types[leftCell], values[leftCell], types[rightCell], values[rightCell])) {
                return false;
            }
        }
        return true;
    }

    private void copyCells(long range, int target) {
        System.arraycopy(types, Ranges.getStart(range), types, target, Ranges.getLength(range));
        System.arraycopy(values, Ranges.getStart(range), values, target, Ranges.getLength(range));
    }
}
