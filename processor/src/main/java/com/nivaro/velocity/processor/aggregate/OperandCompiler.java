package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.aggregate.Column.Condition;
import com.nivaro.velocity.processor.bytecode.GeneratedClass;
import com.nivaro.velocity.processor.bytecode.GeneratedClasses;
import com.nivaro.velocity.processor.bytecode.Routine;
import com.nivaro.velocity.processor.bytecode.Routine.Local;
import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.definition.EventValue;
import com.nivaro.velocity.processor.expression.LinearForm;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.MemberTest;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.window.record.EventOperands;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates the code that loads and writes the {@link Operands} of an event ({@code journal/design/generated-code.md}). It tests
 * and adds fields itself, and passes every other condition and value to the evaluator.
 */
final class OperandCompiler {
    /** The generated code. */
    abstract static class OperandCode {
        /** Returns {@code failedBits} with those of the failed conditions. The texts are ranges of the array of {@code fields}, unless it copies them. */
        abstract long loadEvent(
                long[] values, long failedBits, Operands operands, AggregatedEvent event, FieldValues fields);

        abstract void deriveValues(long[] values, long failedBits);

        /** Writes the encoding, without the fields that {@code input} has, unless that is null. */
        abstract void writeFields(
                long[] values, long failedBits, ByteWriter writer, @Nullable MergedInputs input, byte[] texts);
    }

    /** A value that is a term of another one, or 0 if a condition fails. */
    record Derivation(int sourceIndex, Column.Term term, long conditionBit) {}

    /** The call of a step that returns whether a part of a condition holds. The event and its fields precede {@code constants}. */
    private record Test(String stepName, List<Object> constants) {}

    /** {@code terms} are empty unless it is a sum of the event's fields and constants. */
    private record NumberPlan(int fieldId, boolean isTime, List<LinearForm.Term> terms) {}

    /** {@code isReadIfAbsent} is false if every column that reads the field skips an event without it. */
    record TextPlan(int fieldId, boolean isReadIfAbsent) {}

    /** A condition without tests needs the evaluator. */
    private record Plan(
            List<List<Test>> conditions, List<NumberPlan> numbers, List<TextPlan> texts, List<Derivation> derivations) {
        int getTextIndex(int index) {
            return Operands.FIRST_NUMBER_INDEX + numbers.size() + index;
        }
    }

    private static final GeneratedClasses<Plan, OperandCode> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), OperandCode.class, OperandCompiler::generateClass);

    private static final Class<?>[] PARAMETER_TYPES = {
        long[].class, long.class, Operands.class, AggregatedEvent.class, FieldValues.class
    };

    // These limits keep a method below the 8,000 bytes that the JIT compiler accepts.
    private static final int MAX_STEPS_PER_METHOD = 20;
    private static final int MAX_TERM_COUNT = 6;

    private final Plan plan;
    private final Routine routine;
    private final Local values;
    private final Local failedBits;

    private OperandCompiler(Plan plan, Routine routine) {
        this.plan = plan;
        this.routine = routine;
        values = routine.getParameter(0);
        failedBits = routine.getParameter(1);
    }

    /** The arguments are in the order of their bits and values. */
    static OperandCode compileOperands(
            List<Condition> conditions,
            List<Column.Field> numberFields,
            List<TextPlan> texts,
            List<Derivation> derivations) {
        return CLASSES.getInstance(new Plan(
                conditions.stream().map(OperandCompiler::planTests).toList(),
                numberFields.stream().map(OperandCompiler::planNumber).toList(),
                List.copyOf(texts),
                List.copyOf(derivations)));
    }

    // The steps that the generated code calls.

    static long getConstant(long value) {
        return value;
    }

    static long combineBits(long left, long right) {
        return left | right;
    }

    static boolean isNegative(long value) {
        return value < 0;
    }

    static boolean isUnknown(long value) {
        return value == LinearForm.UNKNOWN;
    }

    static void storeValue(long[] values, int index, long value) {
        values[index] = value;
    }

    static long getTerm(FieldValues fields, int id) {
        return fields.isPresent(id) ? fields.getNumber(id) : LinearForm.UNKNOWN;
    }

    static boolean hasField(AggregatedEvent event, FieldValues fields, int id) {
        return event.isPresent(id);
    }

    static boolean hasOutcome(AggregatedEvent event, FieldValues fields, boolean ifApproved, boolean ifDeclined) {
        return event.isApproved() ? ifApproved : ifDeclined;
    }

    static boolean hasNumber(AggregatedEvent event, FieldValues fields, int id, long min, long max, boolean isNegated) {
        long number = fields.getNumber(id);
        return fields.isPresent(id) && (number >= min && number <= max) != isNegated;
    }

    /** The encoding begins with its length, so its first {@code length} bytes decide. */
    static boolean hasText(
            AggregatedEvent event, FieldValues fields, int id, int length, long first, long second, boolean isNegated) {
        if (!event.isPresent(id)) {
            return false;
        }
        ByteReader text = event.openText(id);
        int count = Math.min(length, text.getRemaining());
        return (Words.readWord(text.getArray(), text.getOffset(), count) == first
                        && Words.readWord(text.getArray(), text.getOffset() + Long.BYTES, count - Long.BYTES) == second)
                != isNegated;
    }

    static long findTextRange(AggregatedEvent event, int id, boolean isReadIfAbsent) {
        long range = event.findTextRange(id);
        return range == 0 && isReadIfAbsent ? -1 : range;
    }

    static long selectOperand(long[] values, int index, long conditionBit, long failedBits) {
        return (failedBits & conditionBit) == 0 ? values[index] : 0;
    }

    static long computeLowSquareWord(long operand) {
        return operand * operand;
    }

    static long computeHighSquareWord(long operand) {
        return Math.multiplyHigh(operand, operand) - (computeLowSquareWord(operand) >> 63);
    }

    static boolean takesField(@Nullable MergedInputs input, int id, boolean isTime) {
        return input == null || (!isTime && input.claimField(id));
    }

    static void writeConditions(long failedBits, int conditionCount, ByteWriter writer) {
        writer.writeVarLong(~failedBits & -1L >>> (Long.SIZE - conditionCount));
    }

    static void writeNumber(long[] values, int index, ByteWriter writer) {
        writer.writeSignedVarLong(values[index]);
    }

    static void writeText(long[] values, int index, byte[] texts, ByteWriter writer) {
        long range = values[index];
        if (range == 0) {
            writer.writeByte(0);
        } else {
            writer.writeBytes(texts, EventOperands.getOffset(range), EventOperands.getLength(range));
        }
    }

    private static List<Test> planTests(Condition condition) {
        List<@Nullable Test> tests = new ArrayList<>();
        Column.Field required = condition.requiredField();
        if (required != null) {
            tests.add(required.value() == null ? new Test("hasField", List.of(required.id())) : null);
        }
        EventFilter filter = condition.filter();
        if (filter != null) {
            List<MemberTest> terms = filter.condition().listTests();
            if (terms.isEmpty() || terms.size() > MAX_TERM_COUNT) {
                return List.of();
            }
            terms.forEach(term -> tests.add(planTest(term)));
        }
        return tests.contains(null)
                ? List.of()
                : tests.stream().map(Objects::requireNonNull).toList();
    }

    private static @Nullable Test planTest(MemberTest test) {
        Member member = test.getMember();
        byte[] text = test.findText();
        if (member.variable() == Member.Variable.OUTCOME) {
            return text == null
                    ? new Test("hasOutcome", List.of(test.holdsForNumber(1), test.holdsForNumber(0)))
                    : null;
        }
        if (!isField(member) || (text != null && text.length > 2 * Long.BYTES)) {
            return null;
        }
        return text == null
                ? new Test("hasNumber", List.of(member.id(), test.getMin(), test.getMax(), test.isNegated()))
                : new Test(
                        "hasText",
                        List.of(
                                member.id(),
                                text.length,
                                Words.readWord(text, 0, text.length),
                                Words.readWord(text, Long.BYTES, text.length - Long.BYTES),
                                test.isNegated()));
    }

    private static NumberPlan planNumber(Column.Field field) {
        EventValue value = field.value();
        List<LinearForm.Term> terms =
                value == null ? List.of() : value.expression().listTerms();
        boolean isSum = terms.size() <= MAX_TERM_COUNT
                && terms.stream().map(LinearForm.Term::member).allMatch(member -> member == null || isField(member));
        return new NumberPlan(field.id(), field.isTime(), isSum ? terms : List.of());
    }

    private static boolean isField(Member member) {
        return member.variable() == Member.Variable.EVENT && member.id() >= 0;
    }

    private static void generateClass(Plan plan, GeneratedClass target) {
        List<Consumer<OperandCompiler>> steps = new ArrayList<>();
        IntStream.range(0, plan.conditions.size()).forEach(index -> steps.add(code -> code.emitCondition(index)));
        IntStream.range(0, plan.numbers.size()).forEach(index -> steps.add(code -> code.emitNumber(index)));
        steps.add(OperandCompiler::emitTexts);
        IntStream.range(0, plan.derivations.size()).forEach(index -> steps.add(code -> code.emitDerivation(index)));
        List<List<Consumer<OperandCompiler>>> groups = steps.stream()
                .gather(Gatherers.windowFixed(MAX_STEPS_PER_METHOD))
                .toList();
        List<GeneratedClass.Part> parts = groups.stream()
                .skip(1)
                .map(group -> target.addPart(
                        long.class,
                        PARAMETER_TYPES,
                        routine -> new OperandCompiler(plan, routine).emitEvent(group, List.of())))
                .toList();
        target.implementMethod(
                "loadEvent", routine -> new OperandCompiler(plan, routine).emitEvent(groups.getFirst(), parts));
        target.implementMethod("deriveValues", routine -> new OperandCompiler(plan, routine).emitDerivations());
        target.implementMethod("writeFields", routine -> new OperandCompiler(plan, routine).emitFields());
    }

    private void emitEvent(List<Consumer<OperandCompiler>> steps, List<GeneratedClass.Part> parts) {
        steps.forEach(step -> step.accept(this));
        Object[] arguments = IntStream.range(0, PARAMETER_TYPES.length)
                .mapToObj(routine::getParameter)
                .toArray();
        parts.forEach(part -> routine.assign(failedBits, routine.call(part, arguments)));
        routine.returnValue(failedBits);
    }

    private void emitCondition(int index) {
        Runnable failure = () -> routine.assign(failedBits, callStep("combineBits", failedBits, 1L << index));
        if (plan.conditions.get(index).isEmpty()) {
            routine.runUnless(
                    routine.call(Operands.class, "evaluateCondition", getOperands(), index, getEvent()), failure);
        }
        for (Test test : plan.conditions.get(index)) {
            Object[] arguments = Stream.concat(Stream.of(getEvent(), getFields()), test.constants.stream())
                    .toArray();
            routine.runUnless(callStep(test.stepName, arguments), failure);
        }
    }

    private void emitTexts() {
        Local allRanges = callStep("getConstant", 0L);
        for (int index = 0; index < plan.texts.size(); index++) {
            TextPlan text = plan.texts.get(index);
            Local range = callStep("findTextRange", getEvent(), text.fieldId, text.isReadIfAbsent);
            callStep("storeValue", values, plan.getTextIndex(index), range);
            routine.assign(allRanges, callStep("combineBits", allRanges, range));
        }
        routine.runIf(
                callStep("isNegative", allRanges),
                () -> routine.call(Operands.class, "copyTexts", getOperands(), getEvent()));
    }

    private void emitNumber(int index) {
        NumberPlan number = plan.numbers.get(index);
        Local value = number.isTime
                ? routine.call(AggregatedEvent.class, "getTime", getEvent())
                : number.fieldId == Column.Field.COMPUTED_ID
                        ? emitSum(index, number.terms)
                        : routine.call(FieldValues.class, "getNumber", getFields(), number.fieldId);
        callStep("storeValue", values, Operands.FIRST_NUMBER_INDEX + index, value);
    }

    private Local emitSum(int index, List<LinearForm.Term> terms) {
        Local sum = callStep("getConstant", terms.isEmpty() ? LinearForm.UNKNOWN : 0L);
        for (LinearForm.Term term : terms) {
            Member member = term.member();
            Object value = member == null ? (Object) term.constant() : callStep("getTerm", getFields(), member.id());
            routine.assign(sum, routine.call(LinearForm.class, "addTerm", sum, value, term.isSubtracted()));
        }
        routine.runIf(
                callStep("isUnknown", sum),
                () -> routine.assign(
                        sum, routine.call(Operands.class, "evaluateNumber", getOperands(), index, getEvent())));
        return sum;
    }

    private void emitDerivations() {
        IntStream.range(0, plan.derivations.size()).forEach(this::emitDerivation);
        routine.returnVoid();
    }

    private void emitDerivation(int index) {
        Derivation derivation = plan.derivations.get(index);
        Local operand = callStep("selectOperand", values, derivation.sourceIndex, derivation.conditionBit, failedBits);
        Local value = switch (derivation.term) {
            case OPERAND -> operand;
            case SQUARE_LOW_WORD -> callStep("computeLowSquareWord", operand);
            case SQUARE_HIGH_WORD -> callStep("computeHighSquareWord", operand);
        };
        callStep("storeValue", values, plan.getTextIndex(plan.texts.size()) + index, value);
    }

    private void emitFields() {
        Local writer = routine.getParameter(2);
        Local input = routine.getParameter(3);
        if (!plan.conditions.isEmpty()) {
            callStep("writeConditions", failedBits, plan.conditions.size(), writer);
        }
        for (int index = 0; index < plan.numbers.size(); index++) {
            NumberPlan number = plan.numbers.get(index);
            int valueIndex = Operands.FIRST_NUMBER_INDEX + index;
            routine.runIf(
                    callStep("takesField", input, number.fieldId, number.isTime),
                    () -> callStep("writeNumber", values, valueIndex, writer));
        }
        for (int index = 0; index < plan.texts.size(); index++) {
            int valueIndex = plan.getTextIndex(index);
            routine.runIf(
                    callStep("takesField", input, plan.texts.get(index).fieldId, false),
                    () -> callStep("writeText", values, valueIndex, routine.getParameter(4), writer));
        }
        routine.returnVoid();
    }

    private Local getOperands() {
        return routine.getParameter(2);
    }

    private Local getEvent() {
        return routine.getParameter(3);
    }

    private Local getFields() {
        return routine.getParameter(4);
    }

    private Local callStep(String name, Object... arguments) {
        return routine.call(OperandCompiler.class, name, arguments);
    }
}
