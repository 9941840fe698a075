package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.bytecode.GeneratedClass;
import com.nivaro.velocity.processor.bytecode.GeneratedClasses;
import com.nivaro.velocity.processor.bytecode.Routine;
import com.nivaro.velocity.processor.bytecode.Routine.Local;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Generates the code that writes the complete values of a key as {@link CompactValues} ({@code journal/design/generated-code.md}).
 * It passes a value that does not have its usual shape to {@link AggregateResults#putVerbatim}.
 */
final class ValueCompiler {
    /** The generated code. */
    abstract static class ValueCode {
        /**
         * Returns the offset after the values, or a negative number if one exceeds {@link CompactValues#MAX_PUT_BYTES}. The array
         * has that capacity for each.
         */
        abstract int putValues(AggregateResults owner, long[] results, byte[] array, int offset, long asOf);
    }

    /** What a complete value usually is, and the step that writes it. */
    enum Shape {
        OTHER("putOther"),
        SUM("putSum"),
        AVERAGE("putAverage"),
        DISTINCT_COUNT("putDistinctCount"),
        SELECTED_INTEGER("putSelectedInteger"),
        DEVIATION("putDeviation");

        private final String stepName;

        Shape(String stepName) {
            this.stepName = stepName;
        }
    }

    /**
     * @param resultIndex that of the aggregate's first column
     * @param argument the index in the results of the count of an {@code avg} or a {@code stddev}, or else the cap
     */
    record ValuePlan(int id, Shape shape, int resultIndex, int argument) {}

    private static final GeneratedClasses<List<ValuePlan>, ValueCode> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), ValueCode.class, ValueCompiler::generateClass);

    private static final Class<?>[] PARAMETER_TYPES = {
        AggregateResults.class, long[].class, byte[].class, int.class, long.class
    };

    /** The JIT compiler inlines the steps of this many values into one method. */
    private static final int VALUES_PER_PART = 16;

    private static final int UNUSUAL = -1;

    private ValueCompiler() {}

    static ValueCode compileValues(List<ValuePlan> values) {
        return CLASSES.getInstance(values);
    }

    // The steps that the generated code calls. Each returns the offset after the value, or UNUSUAL.

    static boolean isUnusual(int end) {
        return end < 0;
    }

    static int putOther(
            AggregateResults owner,
            long[] results,
            byte[] array,
            int offset,
            long asOf,
            int id,
            int index,
            int argument) {
        return UNUSUAL;
    }

    static int putSum(
            AggregateResults owner,
            long[] results,
            byte[] array,
            int offset,
            long asOf,
            int id,
            int index,
            int argument) {
        return results[index + 1] == 0 && CompactValues.isPayload(results[index])
                ? CompactValues.putInteger(array, offset, results[index])
                : UNUSUAL;
    }

    static int putDistinctCount(
            AggregateResults owner, long[] results, byte[] array, int offset, long asOf, int id, int index, int cap) {
        return results[index] <= cap ? CompactValues.putInteger(array, offset, results[index]) : UNUSUAL;
    }

    static int putSelectedInteger(
            AggregateResults owner,
            long[] results,
            byte[] array,
            int offset,
            long asOf,
            int id,
            int index,
            int argument) {
        if (results[index + 1] == 0) {
            return CompactValues.putNone(array, offset);
        }
        return CompactValues.isPayload(results[index])
                ? CompactValues.putTime(array, offset, results[index], asOf)
                : UNUSUAL;
    }

    static int putAverage(
            AggregateResults owner,
            long[] results,
            byte[] array,
            int offset,
            long asOf,
            int id,
            int index,
            int countIndex) {
        long count = results[countIndex];
        if (count == 0) {
            return CompactValues.putNone(array, offset);
        }
        return results[index + 1] == 0 && CompactValues.isPayload(results[index] | count)
                ? CompactValues.putAverage(array, offset, results[index], count)
                : UNUSUAL;
    }

    static int putDeviation(
            AggregateResults owner,
            long[] results,
            byte[] array,
            int offset,
            long asOf,
            int id,
            int index,
            int countIndex) {
        return results[countIndex] == 0
                ? CompactValues.putNone(array, offset)
                : CompactValues.putDouble(array, offset, owner.computeDouble(id));
    }

    private static void generateClass(List<ValuePlan> values, GeneratedClass target) {
        List<GeneratedClass.Part> parts = values.stream()
                .gather(Gatherers.windowFixed(VALUES_PER_PART))
                .skip(1)
                .map(group ->
                        target.addPart(int.class, PARAMETER_TYPES, routine -> emitValues(routine, group, List.of())))
                .toList();
        target.implementMethod(
                "putValues",
                routine -> emitValues(routine, values.subList(0, Math.min(values.size(), VALUES_PER_PART)), parts));
    }

    private static void emitValues(Routine routine, List<ValuePlan> values, List<GeneratedClass.Part> parts) {
        Local owner = routine.getParameter(0);
        Local results = routine.getParameter(1);
        Local array = routine.getParameter(2);
        Local offset = routine.getParameter(3);
        Local asOf = routine.getParameter(4);
        for (ValuePlan value : values) {
            Local end = routine.call(
                    ValueCompiler.class,
                    value.shape.stepName,
                    owner,
                    results,
                    array,
                    offset,
                    asOf,
                    value.id,
                    value.resultIndex,
                    value.argument);
            routine.runIf(routine.call(ValueCompiler.class, "isUnusual", end), () -> {
                routine.assign(
                        end, routine.call(AggregateResults.class, "putVerbatim", owner, value.id, array, offset));
                returnIfUnusual(routine, end);
            });
            routine.assign(offset, end);
        }
        for (GeneratedClass.Part part : parts) {
            routine.assign(offset, routine.call(part, owner, results, array, offset, asOf));
            returnIfUnusual(routine, offset);
        }
        routine.returnValue(offset);
    }

    private static void returnIfUnusual(Routine routine, Local end) {
        routine.runIf(routine.call(ValueCompiler.class, "isUnusual", end), () -> routine.returnValue(end));
    }
}
