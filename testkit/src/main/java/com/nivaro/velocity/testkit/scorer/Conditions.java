package com.nivaro.velocity.testkit.scorer;

import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compiles the conditions that the model supports: {@code [!]NAME}, and one comparison of two sums of names and literals. */
final class Conditions {
    private static final Pattern COMPARISON = Pattern.compile("(.+) (==|!=|<=|>=|<|>) (.+)");
    private static final Pattern LAST_TERM = Pattern.compile("(.+) ([-+]) (\\S+)");

    private Conditions() {}

    /** {@code names} returns the reader of a name such as {@code event.amount}. A comparison with an absent value is false. */
    static <T> Predicate<T> compileCondition(String text, Function<String, Function<T, @Nullable Object>> names) {
        Matcher comparison = COMPARISON.matcher(text);
        if (!comparison.matches()) {
            Function<T, @Nullable Object> flag = names.apply(text.replaceFirst("^!", ""));
            Boolean expected = !text.startsWith("!");
            return subject -> expected.equals(flag.apply(subject));
        }
        Function<T, @Nullable Object> left = compileSum(comparison.group(1), names);
        Function<T, @Nullable Object> right = compileSum(comparison.group(3), names);
        BiPredicate<Object, Object> operator = switch (comparison.group(2)) {
            case "==" -> Object::equals;
            case "!=" -> (first, second) -> !first.equals(second);
            case "<=" -> (first, second) -> (long) first <= (long) second;
            case ">=" -> (first, second) -> (long) first >= (long) second;
            case "<" -> (first, second) -> (long) first < (long) second;
            default -> (first, second) -> (long) first > (long) second;
        };
        return subject -> {
            Object first = left.apply(subject);
            Object second = right.apply(subject);
            return first != null && second != null && operator.test(first, second);
        };
    }

    static <T> Function<T, @Nullable Object> compileSum(
            String text, Function<String, Function<T, @Nullable Object>> names) {
        Matcher sum = LAST_TERM.matcher(text);
        if (sum.matches()) {
            Function<T, @Nullable Object> left = compileSum(sum.group(1), names);
            Function<T, @Nullable Object> right = compileSum(sum.group(3), names);
            long sign = sum.group(2).equals("+") ? 1 : -1;
            return subject -> left.apply(subject) instanceof Long first && right.apply(subject) instanceof Long second
                    ? first + sign * second
                    : null;
        }
        if (text.matches("[0-9]+|'[^']*'")) {
            Object literal = text.startsWith("'") ? text.substring(1, text.length() - 1) : Long.valueOf(text);
            return _ -> literal;
        }
        return names.apply(text);
    }
}
