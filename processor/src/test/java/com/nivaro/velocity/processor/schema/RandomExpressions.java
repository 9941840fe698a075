package com.nivaro.velocity.processor.schema;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/** Generates well-typed expressions over {@link TestValues#MEMBERS} from a grammar with every function and type. */
record RandomExpressions(Random random) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\w+)");

    private static final Map<String, List<String>> LEAVES = Map.of(
            "bool", split("true; false; event.flag; has(event.amount); has(aggregates.mean); int == int; int == bool"),
            "int",
                    split(
                            "0; 1; -1; 2; 7; 9223372036854775807; -9223372036854775808; 9007199254740993; 3037000500;"
                                    + " event.amount; params.amount; aggregates.distinct; aggregates.distinct; now; event.time"),
            "uint", split("0u; 1u; 2u; 9223372036854775809u; 18446744073709551615u; 4294967296u"),
            "double",
                    split(
                            "0.0; -0.0; 1.0; 2.0; -1.5; 1e308; 9007199254740992.0; 9223372036854775808.0; aggregates.mean"),
            "string",
                    split("''; 'a'; 'ab'; '12'; '-7'; '+'; '1e3'; 'NaN'; '\\uffff'; '\\U0001F600'; '\\u0665';"
                            + " '9223372036854775808'; event.name; event.id; params.name"),
            "bytes", split("b''; b'a'; b'\\xff'"));

    private static final Map<String, List<String>> OPERATIONS = Map.of(
            "bool",
                    split("!$bool; $bool && $bool; $bool || $bool; $T == $T; $T != $T; $T < $T; $T <= $T; $T > $T;"
                            + " $T >= $T; $number < $number; $number >= $number; $int < $int; $int == $int;"
                            + " $T in [$T, $T]; $number in [$number, $number, $string]; $T in {$T: 1, $T: 2};"
                            + " $number in {$int: 1, 2u: 2, 'a': 3}; [$T] + [$T] == [$T, $T];"
                            + " [$number, $string] == [$number, $string]; {$int: $T, 5: $T} == {5: $T, $int: $T};"
                            + " has({$string: 1}.a); has(($bool ? event : null).name); event == event; event == null;"
                            + " $string.contains($string); $string.startsWith($string); $string.endsWith($string)"),
            "int",
                    split("$int + $int; $int - $int; $int * $int; $int / $int; $int % $int; -$int; int($number);"
                            + " int($string); size($string); $bytes.size(); size([$T, $number]); size({$T: 1, $T: 2});"
                            + " [event][0].amount; velocity.Event{}.amount"),
            "uint", split("$uint + $uint; $uint - $uint; $uint * $uint; $uint / $uint; $uint % $uint"),
            "double",
                    split("$double + $double; $double - $double; $double * $double; $double / $double; -$double;"
                            + " double($number); double($int); double($string)"),
            "string", split("$string + $string"),
            "bytes", split("$bytes + $bytes"));

    private static final List<String> GENERIC_OPERATIONS =
            split("$bool ? $T : $T; [$T, $T][$int]; {$string: $T, 'a': $T}[$string]; {'a': {1: $T}}.a[$int]");
    private static final List<String> TYPES = split("bool; int; uint; double; string; bytes");
    private static final List<String> NUMBER_TYPES = split("int; uint; double");

    String generateExpression(String type, int depth) {
        if (depth == 0 || random.nextInt(6) == 0) {
            return "(" + pickElement(LEAVES.get(type)) + ")";
        }
        String template = random.nextInt(6) == 0
                ? pickElement(GENERIC_OPERATIONS).replace("$T", "$" + type)
                : pickElement(OPERATIONS.get(type)).replace("$T", "$" + pickElement(TYPES));
        return "("
                + PLACEHOLDER.matcher(template).replaceAll(match -> {
                    String operandType = match.group(1).equals("number") ? pickElement(NUMBER_TYPES) : match.group(1);
                    return generateExpression(operandType, depth - 1).replace("\\", "\\\\");
                })
                + ")";
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<String> split(String alternatives) {
        return List.of(alternatives.split("; ", -1));
    }
}
